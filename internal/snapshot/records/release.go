package records

// Release counts the releases whose records differ in meaning: 3 is 0.3.0, and 4 is 0.4.0.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 4

// OldestPeer is the earliest release beside which a headquarters machine works.
const OldestPeer = 3

// RunsOn reports whether a farm of some release would read the rule rightly. Zero stands for one that has not said.
func (r *Rule) RunsOn(release int) bool {
	return release == 0 || release >= Release || r.Plan.NewStep() == ""
}
