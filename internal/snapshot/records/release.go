package records

// Release counts the releases whose records differ in meaning: 4 is 0.4.0, 5 is 0.5.0, and so on.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 6

// Release4 is the earliest that knows all of today's steps, pieces and archive.
const Release4 = 4

// Release6 is the earliest that knows all of today's catalogue.
const Release6 = 6

// OldestPeer is the earliest release beside which a headquarters machine works.
const OldestPeer = 3

// RunsOn reports whether a farm of some release would read the rule rightly. Zero stands for one that has not said.
func (r *Rule) RunsOn(release int) bool {
	return release == 0 || release >= Release4 || r.Plan.NewStep() == ""
}
