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

func TestWhatCannotWaitForItsPrimaryIsCopiedToTheNext(t *testing.T) {
	storyOf(t, five, func(f *farm) {
		s := &sent{Entry: edgetest.Batch(3, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
		s.Unawaited = true
		lane := f.Table("a").Lanes[3][0]
		f.powerOff(lane.Primary)
		if err := f.machines["e"].Keeper.Keep(f.t.Context(), s.Entry, func() { s.acks.Add(1) }); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		f.want(s, 1, lane.Standby, "e")
	})
}
