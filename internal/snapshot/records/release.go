package records

// Release counts the releases whose records differ in meaning: 1 is 0.1.0, 2 is 0.2.0 and 3 is 0.3.0.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 3
