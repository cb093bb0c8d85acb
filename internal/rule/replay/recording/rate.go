package recording

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// rateOf is the usual rate of some rising times to three digits, or 0 if there are no two.
func rateOf(times []sample.Time) float64 {
	var gaps []sample.Time
	for i := 1; i < len(times); i++ {
		gaps = append(gaps, times[i]-times[i-1])
	}
	if len(gaps) == 0 {
		return 0
	}
	slices.Sort(gaps)
	hz, _ := strconv.ParseFloat(fmt.Sprintf("%.3g", 1/gaps[(len(gaps)-1)/2].Seconds()), 64)
	return hz
}

// sampleTimes lists the times of the column's samples in the batch.
func (c *column) sampleTimes() []sample.Time {
	run := c.run()
	times := make([]sample.Time, run.Count)
	for row := range times {
		times[row] = run.Time(row)
	}
	return times
}

// checkRate refuses a column whose values would go stale between samples. Its kind has the rate of
// its fastest sensor in the first batch.
func (c *column) checkRate(kind *catalog.Kind, isFirstBatch bool) error {
	if len(c.firstTimes) > 1 || kind.OnChange {
		return nil
	}
	c.firstTimes = append(c.firstTimes, c.sampleTimes()...)
	hz := rateOf(c.firstTimes)
	if hz == 0 || hz >= kind.Hz || 1/hz <= holdsFor(kind) {
		return nil
	}
	if isFirstBatch {
		return fmt.Errorf("column %q has a sample only every %.0f s, and another sensor of its set has one every %.3g s: "+
			"rename it and read it by that name, or save it in a file of its own", c.Heading, 1/hz, 1/kind.Hz)
	}
	return fmt.Errorf("column %q starts late, and has a sample only every %.0f s, which the first rows don't show: "+
		"leave out the rows before it starts, or save it in a file of its own", c.Heading, 1/hz)
}

// checkPace refuses a column that has slowed so much that its values go stale between samples. A few long steps are only gaps.
func (c *column) checkPace(kind *catalog.Kind) error {
	const mostGaps = 10
	if kind.OnChange {
		return nil
	}
	run := c.run()
	for row := range run.Count {
		step := (run.Time(row) - c.lastTime).Seconds()
		c.lastTime = run.Time(row)
		c.slowSteps++
		if step <= holdsFor(kind) {
			c.slowSteps = 0
		}
		if c.slowSteps > mostGaps {
			return fmt.Errorf("column %q slows to a sample every %.0f s, from one every %.3g s: save the rows of each rate in a file of their own", c.Heading, step, 1/kind.Hz)
		}
	}
	return nil
}

// holdsFor is the seconds after which a kind's value is stale.
func holdsFor(kind *catalog.Kind) float64 { return max(plan.Stale.Seconds(), 1.5/kind.Hz) }
