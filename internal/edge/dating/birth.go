package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// keepBirthsWithTheirSamples moves each birth that is not on time, if another sample says the same under an offset that would make it so.
// A birth states its sensor's newest sample, which a backlog may bring again much later, and among a second run's it then passes for a new one.
func keepBirthsWithTheirSamples(samples []Sample, settled sample.Time) {
	strays := map[saying][]*Sample{} // A birth may be resent.
	for i := range samples {
		if s := &samples[i]; s.IsBirth && s.Arrived > settled && !OnTime(s.lag(), s.Offset) {
			strays[s.saying()] = append(strays[s.saying()], s)
		}
	}
	for i := 0; i < len(samples) && len(strays) > 0; i++ {
		s := &samples[i]
		if births := strays[s.saying()]; births != nil && !s.IsBirth && OnTime(births[0].lag(), s.Offset) {
			for _, birth := range births {
				birth.Offset, birth.Unverified = s.Offset, s.Unverified
			}
			delete(strays, s.saying())
		}
	}
}

// keepSamplesWithTheirBirths does the reverse. A birth that is on time shows the offset of its sample, which a backlog
// may bring just beyond the first run's end, where it passes for one of that run's.
func keepSamplesWithTheirBirths(samples []Sample, settled sample.Time) {
	for i := range samples {
		birth := &samples[i]
		if !birth.IsBirth || birth.Offset == 0 || !OnTime(birth.lag(), birth.Offset) {
			continue
		}
		isEqual := func(s Sample) bool { return !s.IsBirth && s.saying() == birth.saying() }
		if slices.ContainsFunc(samples, func(s Sample) bool { return isEqual(s) && s.Offset == birth.Offset }) {
			continue // It has its own, so an equal one is another run's.
		}
		for j := i + 1; j < len(samples); j++ {
			if s := &samples[j]; s.Unverified && s.Arrived > settled && isEqual(*s) {
				s.Offset, s.Unverified = birth.Offset, birth.Unverified
			}
		}
	}
}
