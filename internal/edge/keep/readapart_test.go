package keep_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAnEdgeThatMayAloneHaveReadATurbineIsNotSpared(t *testing.T) {
	story(t, func(f *farm) {
		f.machines["a"].ReadFrom(f.Read)
		loseTurbine := func() {
			lost := state.Outage{Turbine: 1, Protocol: "modbus", Cause: state.NotConnected}
			f.Apply(state.Command{Outages: state.Outages{lost: {{From: sample.Now() - sample.Second, To: sample.Now()}}}})
		}
		loseTurbine()
		f.run(40)
		f.powerOff("c")
		f.Evict("c")
		f.route("a", "b")
		f.run(10)
		if _, err := f.machines["a"].Keeper.Spare(f.t.Context(), "c"); err != nil {
			t.Errorf("while the others have read every turbine: %v", err)
		}
		loseTurbine()
		if _, err := f.machines["a"].Keeper.Spare(f.t.Context(), "c"); !errors.Is(err, keep.ErrOnlyCopy) {
			t.Errorf("once they have not: %v", err)
		}
	})
}

func TestWhatNoGatewayWillResendIsKeptThoughItsPrimaryIsStuck(t *testing.T) {
	story(t, func(f *farm) {
		f.machines["a"].SyncTakes.Store(int64(15 * time.Second))
		f.t.Cleanup(func() { f.machines["a"].SyncTakes.Store(0) })
		const patience = 8 * time.Second // A write's.
		ctx, cancel := context.WithTimeout(f.t.Context(), patience)
		defer cancel()
		s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
		s.Unawaited = true
		if err := f.machines["c"].Keeper.Keep(ctx, s.Entry, func() { s.acks.Add(1) }); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(patience)
		if !s.isIn(f.machines["c"].Log.Read(s.query()).Entries) {
			t.Error("its taker has given it up, and has not logged it")
		}
	})
}
