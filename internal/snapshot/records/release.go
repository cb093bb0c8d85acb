package records

// Release counts the releases whose records differ in meaning: 3 is 0.3.0, and 4 is 0.4.0.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 4

// OldestPeer is the earliest release beside which a headquarters machine works.
const OldestPeer = 3
