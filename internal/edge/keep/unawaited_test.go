package keep_test

import (
	"context"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhatNoGatewayWillResendIsKeptThoughItsPrimaryIsOutOfReach(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		story(t, func(f *farm) {
			f.world.Cut("a", "c")
			f.world.Cut("c", "a")
			patience := 4 * time.Second
			if isEvicted {
				time.Sleep(2 * time.Second)
				f.Evict("c")
				f.route(edges...)
				patience = time.Second
			}
			ctx, cancel := context.WithTimeout(f.t.Context(), patience)
			defer cancel()
			s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
			s.Unawaited = true
			if err := f.machines["c"].Keeper.Keep(ctx, s.Entry, func() { s.acks.Add(1) }); err != nil {
				f.t.Fatal(err)
			}
			time.Sleep(patience)
			f.want(s, 1, "b", "c")
			f.wantStray(s, f.audit("b"))
		})
	}
}
