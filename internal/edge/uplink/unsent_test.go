package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestSamplesThatTheFarmLacksAreNotLeftToUpload(t *testing.T) {
	c := cutOf("a", 1, 0, 1)
	d := drive(sample.Minute, nil, c)
	left := func() (int64, sample.Time) {
		groups := func(*plan.Part) []sample.Group { return []sample.Group{{Turbine: 1}} }
		return backlog([]*cut.Cut{c}, groups, func(sample.Group) float64 { return 1 }, (&session{scheduler: d.scheduler}).saved)
	}
	if bytes, _ := left(); bytes == 0 {
		t.Error("at first, nothing is left")
	}
	d.run(second, records.Gap{Span: c.Wants[0].Span, Reason: records.SourceSilent, Open: true})
	if bytes, oldest := left(); bytes != 0 || oldest != 0 {
		t.Errorf("once headquarters knows of the silence, %d bytes are left, from %v", bytes, oldest)
	}
}
