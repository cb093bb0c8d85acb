package plan

import "github.com/windsnap/windsnap/internal/sample"

// QuietFor is how long a sensor must say nothing to meet a "silent" test.
func (c *Condition) QuietFor(test *Test) sample.Time {
	if test.For == 0 {
		return StaleAfter(c.Read)
	}
	return test.For
}

// LongestSilence is how far back its "silent" tests count, or zero if it has none.
func (c *Condition) LongestSilence() (longest sample.Time) {
	for i := range c.Tests {
		if test := &c.Tests[i]; test.Check == Silent {
			longest = max(longest, c.QuietFor(test)+test.Within)
		}
	}
	return longest
}
