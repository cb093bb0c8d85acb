package lang

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// bandPeriods is how many periods of its width a band looks back. Its edges are then a half of that width wide.
	bandPeriods = 6
	// highestShare of a sensor's rate leaves room for samples that come a little late.
	highestShare = 0.4
	milli        = 1000
)

// band reads "band 0.25 to 0.35 Hz".
func (s *step) band() {
	hertz := value{measure: measure{unit: unitOf("Hz")}, subject: "a band", reach: anything, usual: anything, derived: true}
	s.skip("from", "between", "of")
	if s.look(0).kind != number {
		s.stop(s.span(), noFix, "'band' needs two frequencies, such as 'band 0.25 to 0.35 Hz'.")
	}
	low, high, at := s.limits(&hertz)
	s.finish(noWords)
	nearLow, nearHigh := math.Round(low*milli)/milli, math.Round(high*milli)/milli
	switch {
	case low > high:
		s.stop(at, hertz.writeRange(high, "to", low), "Write the lower frequency first.")
	case low <= 0:
		s.stop(at, noFix, "A band begins above 0 Hz. To smooth a signal, use 'rolling mean'.")
	case nearLow != low || nearHigh != high:
		s.stop(at, noFix, "A band's frequencies have three decimals at most.")
	}
	ticks := math.Ceil(rounded(bandPeriods/min(high-low, 2*low)/plan.Tick.Seconds(), exactDigits))
	p := plan.Step{Op: plan.Band, Low: low, High: high, Window: sample.Time(ticks) * plan.Tick, Text: "band " + hertz.writeRange(low, "to", high)}
	if p.Window > sample.Hour {
		s.stop(at, noFix, "So narrow or low a band would look back %s, and one may look back 1 hour. Widen it.", lasting(p.Window))
	}
	s.noteTime(p.Window, at)
	s.checkBandInput(high, at)
	s.value.becomes("the band's level", interval{0, s.value.reach.width()}, true)
	s.add(p)
}

// checkBandInput wants raw signals that are sampled often enough.
func (s *step) checkBandInput(high float64, at span) {
	if len(s.plan.Steps) > 0 {
		s.stop(s.span(), noFix, "'band' needs a sensor's own samples. Put it before '%s'.", s.plan.Steps[0].Text)
	}
	for _, read := range s.plan.Read {
		if k := &s.cat.Kinds[read.Kind]; k.OnChange || k.Class != catalog.Analog {
			s.stop(s.span(), noFix, "'band' needs a signal that is sampled steadily, such as a vibration. It can't be used on %s.", k.Name)
		}
	}
	all, slow, fastest := 0, 0, 0.0
	s.eachWatched(func(_ int, t *catalog.Turbine) {
		if all++; slices.ContainsFunc(s.plan.Read, func(read plan.Sensors) bool {
			hz := s.cat.Hz(t, read.Kind)
			isSlow := s.cat.Has(t, read.Kind) && high > rounded(highestShare*hz, exactDigits)
			if isSlow {
				fastest = max(fastest, hz)
			}
			return isSlow
		}) {
			slow++
		}
	})
	shows := decimal(rounded(highestShare*fastest, exactDigits))
	if slow == all {
		s.stop(at, noFix, "%s samples a second can't show more than %s Hz. Lower the band, or read a faster sensor.", decimal(fastest), shows)
	} else if slow > 0 {
		s.ask(at, noFix, "The samples of %s come too seldom to show more than %s Hz, so those may never be checked. %s", counted(slow, "turbine"), shows, asMeant)
	}
}
