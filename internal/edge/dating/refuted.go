package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A source that has been far back from the start is taken to have a slow clock, though it may only be late.
// An admin's zero says that it is late, and so always was. That is the only word that moves samples which were live.

// Refuted returns the clocks that a turbine's last admin has so overruled.
func Refuted(clocks []records.Clock) (refuted []records.Clock) {
	admin := records.LastAdminClock(clocks)
	i := slices.IndexFunc(clocks, func(c records.Clock) bool { return c.ForAll() && c.At == admin.At })
	if i < 0 || admin.Offset != 0 {
		return nil
	}
	for _, c := range clocks[:i] {
		if c.Presumed && records.LastClock(clocks[:i], c.Sensors[0], sample.Forever).At == c.At {
			refuted = append(refuted, c)
		}
	}
	return refuted
}

// believe gives their own stamps back to the samples that have the offset of such a clock of the sensor's, unless they are settled.
func (t Terms) believe(samples []Sample) {
	for _, c := range Refuted(t.Clocks) {
		if !c.Has(t.Sensor) {
			continue
		}
		for i := range samples {
			if s := &samples[i]; s.Arrived > t.Settled && c.Agrees(s.Offset) {
				s.Offset = 0
			}
		}
	}
}

// isPresumed reports whether nothing but their lag is evidence of the newest samples' offset.
func (c *Course) isPresumed() bool {
	offset := c.head().offset()
	hasStepped := slices.ContainsFunc(c.runs, func(r run) bool { return r.leastLag() <= FarBack })
	return offset > FarBack && !hasStepped && c.terms.offsetBy(sample.Forever) == 0
}
