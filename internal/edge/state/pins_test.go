package state_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAStormsNoticesArePinnedTogether(t *testing.T) {
	l := newLedger(t, "read nacelle temp | alert if above 70 | snapshot everything from whole farm", "a")
	var notices []state.Notice
	for i := range 200 {
		f := found(1+i%6, sample.Time(i/100)*5*sample.Minute+sample.Time(i)*sample.Millisecond)
		notices = append(notices, state.Notice{Finding: f, Alert: l.AlertOf(&f).Alert})
	}
	together, apart := state.Pins{}, state.Pins{}
	few := allocs.Bytes(func() { l.PinNotices(together, notices) })
	many := allocs.Bytes(func() {
		for i := range notices {
			l.PinNotices(apart, notices[i:i+1])
		}
	})
	if len(apart[nacelle(1)]) != 2 || !maps.EqualFunc(together, apart, slices.Equal) || 5*few > many {
		t.Errorf("they pin %v in %d bytes, and one by one %v in %d", together[nacelle(1)], few, apart[nacelle(1)], many)
	}
}
