package dating

import "github.com/windsnap/windsnap/internal/sample"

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
