package keep_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhatBothLogsHaveCrossesNoWire(t *testing.T) {
	story(t, func(f *farm) {
		const entries = 100
		q := f.send("c", 1).query()
		for range entries - 1 {
			time.Sleep(time.Duration(edgetest.Period))
			q.Span = q.Span.Hull(f.send("c", 1).Span)
		}
		time.Sleep(time.Second)
		for asker, want := range map[string]int{"a": entries, "b": entries, "c": 2 * entries} {
			if got := f.machines[asker].Keeper.Gather(f.t.Context(), q); len(got.Entries) != want {
				t.Errorf("%s has %d entries, want %d", asker, len(got.Entries), want)
			}
		}
	})
}

// The two logs have other entries in the same second.
func TestAnEntryThatOnlyAnotherLogHasIsGathered(t *testing.T) {
	story(t, func(f *farm) {
		shared := f.send("c", 1)
		time.Sleep(200 * time.Millisecond)
		only := shared.Entry
		only.ID = log.ID{Taker: 7, Number: 7}
		if _, err := f.machines["b"].Log.Append(only); err != nil {
			t.Fatal(err)
		}
		if got := f.machines["a"].Keeper.Gather(f.t.Context(), shared.query()).OnlyElsewhere(); len(got) != 1 || got[0].ID != only.ID {
			t.Errorf("it lacked %v", got)
		}
	})
}

func TestAnotherLogReadsOnlyWhatTheAskerLacks(t *testing.T) {
	log.BytesRead = new(atomic.Int64)
	defer func() { log.BytesRead = nil }()
	for _, entries := range []int{100, 1000} {
		story(t, func(f *farm) {
			last := f.send("c", 1)
			q := last.query()
			for range entries - 1 {
				time.Sleep(time.Duration(edgetest.Period))
				last = f.send("c", 1)
			}
			time.Sleep(5 * time.Second)
			only := last.Entry
			only.ID, only.Arrived = log.ID{Taker: 7, Number: 7}, sample.Now()
			if _, err := f.machines["b"].Log.Append(only); err != nil {
				t.Fatal(err)
			}
			q.Span = q.Span.Hull(last.Span)
			log.BytesRead.Store(0)
			f.machines["a"].Log.Read(q)
			own := log.BytesRead.Swap(0)
			got := f.machines["a"].Keeper.Gather(f.t.Context(), q)
			if others := log.BytesRead.Load() - own; len(got.Entries) != entries+1 || others > int64(len(only.Data)) {
				t.Errorf("it has %d entries, and the other logs have read %d bytes", len(got.Entries), others)
			}
		})
	}
}
