package updater

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) awaitRefusal(words string) {
	f.awaitAll("refuse", func(e records.EdgeProgram) bool { return strings.Contains(e.Refusal, words) && e.Release == "0.6.0" })
}

func TestAProgramWhoseRulesStandStillGoesBackAtOnce(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.locked(func() { f.isStuck, f.standsStill = true, true })
		f.start(good)
		f.await("tried", func() bool { return len(f.tried) > 0 })
		began := time.Now()
		f.await("gave up", func() bool {
			return slices.ContainsFunc(f.report, func(e records.EdgeProgram) bool { return e.Failure != "" })
		})
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("it kept its turbines for %v", took)
		}
	})
}

func TestARebuildOfTheInstalledReleaseIsRefused(t *testing.T) {
	rebuilt := pack("0.6.0+fix1", program.Processor, key, 100)
	onAFarm(t, func(f *farm) {
		f.start(rebuilt)
		f.awaitRefusal("no later than 0.6.0")
	})
}

func TestAnOrderThatHasBeenUndoneIsNotCarriedOutAgain(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.start(good)
		f.awaitRelease("0.7.0")
		var imaged records.UpgradeOrder
		f.locked(func() {
			imaged, f.order = f.order, records.UpgradeOrder{ID: f.order.ID, Goal: records.LeaveRelease, Release: "0.7.0"}
		})
		f.awaitRelease("0.6.0")
		f.locked(func() { f.order = imaged })
		f.awaitRefusal("has gone back from that")
		f.start(good)
		f.awaitRelease("0.7.0")
	})
}
