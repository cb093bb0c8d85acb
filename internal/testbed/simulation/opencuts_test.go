package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// A farm whose snapshots are all complete has no open cut.

const leftOpen = "recovery, cuts: %s has %d open cuts, and every alert is complete"

// isWhole reports whether all that headquarters lists is complete.
func (a *audit) isWhole() bool {
	byHand, _ := a.groups[0].api.Alerts(a.ctx, client.AlertSearch{ByHand: true, Linked: true}) // Without them, the check is only stricter.
	return !slices.ContainsFunc(slices.Concat(a.listed, byHand), func(alert api.Alert) bool { return alert.State != api.Complete })
}

// checkCuts leaves those that may be of new linked snapshots to awaitCuts.
func (a *audit) checkCuts(m *machine, open int) {
	switch {
	case open == 0:
	case open <= a.linkedSincePassing(m):
		a.closing = append(a.closing, m)
	default:
		a.fail(leftOpen, m.name, open)
	}
}

// linkedSincePassing counts the linked snapshots that a machine's farm has taken since an audit found all its cuts closed.
// It takes them when it has read its log, which may be just between that audit and the last.
// One is dated before its commit, and is then told by its state: headquarters lists none that is still collecting.
func (a *audit) linkedSincePassing(m *machine) (count int) {
	if a.passedAt == 0 {
		return 0
	}
	linked, _ := m.api.Alerts(a.ctx, client.AlertSearch{Linked: true}) // Without them, the check is only stricter.
	for _, one := range linked {
		if one.ByHand != nil && (sample.Time(one.Raised) >= a.passedAt || one.State == api.Collecting) {
			count++
		}
	}
	return count
}

// awaitCuts gives those cuts a snapshot's deadline to close.
func (a *audit) awaitCuts(open func(*machine) int) (violations []string) {
	end := a.now() + deadline
	for _, m := range a.closing {
		for open(m) > 0 && a.now() < end {
			time.Sleep(time.Second)
		}
		if count := open(m); a.now() >= end && count > 0 && a.isWhole() {
			violations = append(violations, fmt.Sprintf(leftOpen, m.name, count))
		}
	}
	return violations
}

func (a *audit) openCuts(m *machine) int {
	fleet, err := m.api.Fleet(a.ctx)
	a.check(err)
	return fleet.Farms[0].OpenCuts
}

func TestChecksExcuseALinkedSnapshotsCutOnlyIfItCloses(t *testing.T) {
	play(t, warmsUp(), nil, func(r *run) {
		r.auditCourses()
		for _, c := range []struct {
			passedAt, openFor sample.Time
			open              int
			isRight           bool
		}{{r.origin, 5 * second, 1, true}, {r.origin, sample.Hour, 1, false}, {r.origin, 5 * second, 3, false}, {sample.Now(), 5 * second, 1, false}} {
			a, closes := r.newAudit(), r.now()+c.openFor
			r.passedAt = c.passedAt
			a.checkCuts(r.groups[1].machines[0], c.open)
			found := append(a.violations, a.awaitCuts(func(*machine) int {
				if r.now() >= closes {
					return 0
				}
				return c.open
			})...)
			if c.isRight != (len(found) == 0) {
				r.Errorf("with %+v, the checks find %q", c, found)
			}
		}
	})
}
