package sample

// Clearance is how far to each side of a periodic sample no other is due, if they have no numbers.
func Clearance(step Time) Time { return step - min(step/2, 2*Second) }

// IsRoundedUp reports whether the step between two source times may be one period, which looks long only because
// they are rounded. At 750 Hz, times in whole milliseconds have a step of 2 ms after every two of 1 ms.
func IsRoundedUp(from, to, period Time) bool {
	for unit := Second; unit > period/2; unit /= 10 {
		if to-from == 2*unit && from%unit == 0 && unit < period {
			return true
		}
	}
	return false
}
