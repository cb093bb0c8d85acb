package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// Promise 7 on the link: the times that docs/promises.md gives an alert from its farm to headquarters.

// crossing is the link's delay, and the second that other work may add. handover counts from one machine's failure.
const crossing, handover = 1300 * milli, 4300 * milli

func (a *audit) checkReachedInTime(alert api.Alert, h *history) {
	if h.atFarm == 0 {
		return
	}
	met := slices.DeleteFunc(slices.Clone(a.faults), func(f fault) bool {
		return f.farm != 0 && f.farm != alert.Farm || !f.mayBreakALink() || a.felt(f).Clip(sample.Span{From: h.atFarm, To: h.atHQ}).Empty()
	})
	due := h.atFarm + crossing
	for _, f := range met {
		if len(met) == 1 && f.is(kill, powerOff, pause, isolate, wipe, slowProcessor, slowNetwork) && (f.farm != 0 && a.edges >= 3 || f.farm == 0 && a.hq >= 3) {
			due = max(due, a.spanOfFault(f).From+handover)
		} else {
			due = max(due, a.spanOfFault(f).To+redial)
		}
	}
	if due += 8 * sample.Time(a.sync+a.jitter); h.atHQ > due {
		a.fail("promise 7, late: %s was shown at its farm at %s, and at headquarters at %s, where it was due by %s", a.describe(alert), a.when(h.atFarm), a.when(h.atHQ), a.when(due))
	}
}
