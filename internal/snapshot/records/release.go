package records

// Release counts the releases whose records differ in meaning: 5 is 0.5.0, 6 is 0.6.0, and so on.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 6

// Release6 is the earliest that knows all of today's catalogue, plans and gateways' records.
const Release6 = 6

// OldestPeer is the earliest release with which a machine works, at headquarters or across the link.
const OldestPeer = 5
