package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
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
