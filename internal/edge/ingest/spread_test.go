package ingest_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A slow farm holds 20 backlogs at one gate for half a minute.
func TestOnlyACrowdedEdgeSendsGatewaysAwayAndEverMoreSeldom(t *testing.T) {
	for name, c := range map[string]struct {
		each []int
		want []int // The seconds in which it does.
	}{
		"it alone is behind":  {[]int{0, 0, 20}, []int{1, 3, 7, 15}},
		"all are":             {[]int{8, 12, 20}, nil},
		"it has few":          {[]int{0, 0, 9}, nil},
		"it is the only edge": {[]int{20}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := ingest.NewGate(2, func(ctx context.Context) { chans.Sleep(ctx, time.Second/2) })
			go gate.Run(t.Context())
			var places []*ingest.Place
			for turbine := range 20 {
				place, old := gate.NewPlace(), sample.Now()-sample.Minute
				places = append(places, place)
				go func() {
					for place.Enter(t.Context()) == nil && t.Context().Err() == nil {
						place.Leave(log.Entry{Turbine: turbine, Span: sample.Span{From: old, To: old + 1}, Data: make([]byte, 100_000)})
					}
				}()
			}
			var asked []int
			for second := 1; second < 30; second++ {
				time.Sleep(time.Second)
				synctest.Wait()
				if gate.Spread(slices.Max(c.each), c.each) == 0 {
					continue
				}
				asked = append(asked, second)
				if staying := slices.DeleteFunc(slices.Clone(places), (*ingest.Place).IsSentAway); len(staying) != len(places)/2 {
					t.Errorf("%s: %d gateways may stay", name, len(staying))
				}
			}
			if !slices.Equal(asked, c.want) || slices.ContainsFunc(places, (*ingest.Place).IsSentAway) {
				t.Errorf("%s: it sent gateways away in the seconds %v, want %v, and then no more", name, asked, c.want)
			}
		})
	}
}
