package field_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// cutOff is an edge that reaches no log with earlier entries.
type cutOff struct{ field.Sink }

func (cutOff) Gather(context.Context, log.Query) []log.Entry { return nil }

// A gateway sends one sample twice in one world, and two equal samples in the other. No sample may be lost
// in the second, so the first has one too many, and both must say that they may.
func TestUntimedSamplesSayThatTheyMayBeResends(t *testing.T) {
	ways := map[sample.KindID]func(s *site, message int, value float64){
		oil: func(s *site, _ int, value float64) { s.keep(at(oil, field.NoTime, value)) },
		inlet: func(s *site, message int, value float64) { // A named message, whose first copy would be on an edge that is away.
			s.edges[1].Sink = cutOff{s.farm}
			s.connect(message)(1, message > 0, value)
		},
	}
	for kind, send := range ways {
		for world, taken := range map[string][]float64{"a resend": {61}, "a steady sensor": {61, 61}} {
			withSite(t, func(s *site) {
				for message := range 2 {
					send(s, message, taken[message%len(taken)])
					time.Sleep(time.Second)
				}
				kept := s.samples(kind)
				if len(kept) < len(taken) {
					s.Errorf("%s: %d of %d samples are kept", world, len(kept), len(taken))
				}
				for _, p := range kept {
					caveats := s.farm.Read(1, kind, sample.Span{From: p.Time - 1, To: p.Time}).Caveats
					if !slices.ContainsFunc(caveats, func(c records.Caveat) bool { return c.Timing == records.Arrival && c.Has(0) }) {
						s.Errorf("%s: a sample of kind %d has the caveats %+v", world, kind, caveats)
					}
				}
			})
		}
	}
}

func (cutOff) GatherWhole(context.Context, log.Query) ([]log.Entry, bool) { return nil, false }
