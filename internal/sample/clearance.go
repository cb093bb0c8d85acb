package sample

// Clearance is how far to each side of a periodic sample no other is due, if they have no numbers.
func Clearance(step Time) Time { return step - min(step/2, 2*Second) }
