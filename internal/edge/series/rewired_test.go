package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// An edge goes on reading the second sensor's old node for two seconds after an import.
func TestAChainServesNothingThatWasReadByOutdatedSheets(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 2, Period: 100 * ms, Rewired: Rewirings(AppendRewiring(nil, 2, 1, t0+10*second))}}
	f := NewFeed(s.shape, nil, t0+second)
	var fed []Stretch
	for at := 100 * ms; at <= 20*second; at += 100 * ms {
		first := says(at, 1)
		if first.Session, first.Catalog = 1, 1; at > 12*second {
			first.Catalog = 2
		}
		second := first
		second.Sensor = 1
		f.Add(s.send(at, first, second))
		if got, ok := f.Take(t0+at, true); ok {
			fed = append(fed, got)
		}
	}
	for name, got := range map[string]Stretch{"feed": joined(fed), "read": s.read(between(second, 19*second))} {
		for _, p := range pointsOf(got.Runs, 1) {
			if (sample.Span{From: t0 + 10*second, To: t0 + 12*second}).Has(p.Time) {
				t.Errorf("a %s serves a sample of %v", name, p.Time-t0)
				break
			}
		}
	}
}
