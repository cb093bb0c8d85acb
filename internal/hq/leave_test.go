package hq_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (r *rig) refused(err error, words string) {
	r.Helper()
	if !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), words) {
		r.Errorf("want a refusal with %q, got %v", words, err)
	}
}

func TestTheOnlyMachineWithTheSamplesStays(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		time.Sleep(time.Second)
		for _, m := range r.machines[1:] {
			packs, _ := m.disk.Files("/data/archive/packs")
			for _, path := range packs {
				r.check(m.disk.Remove(path))
			}
		}
		asked := r.machines[1]
		r.refused(asked.Retire(r.Context(), "hq0", false), "hq1 has yet to copy 1 MB of samples, and hq2 has")
		r.refused(asked.MayReplace(r.Context(), 0, "hq0", &access.State{}, false), "only copy")
		r.check(asked.MayReplace(r.Context(), 0, "hq0", &access.State{}, true))

		for _, m := range r.machines[1:] { // A read has the pack copied.
			r.served(r.picture(m, scope, 0))
		}
		time.Sleep(10 * time.Second)
		r.check(asked.Retire(r.Context(), "hq0", false))
		r.powerOff(r.machines[0])
		r.settle()
		if r.served(r.picture(asked, scope, 0)) == 0 {
			r.Error("the snapshot has no sample")
		}
	})
}

func TestNoMachineLeavesAtTheCostOfTheQuorum(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		asked, register := r.machines[0], &access.State{}
		r.check(asked.MayReplace(r.Context(), 0, "hq1", register, false))
		register.Revoke(trust.Identity{Role: trust.HQ, Name: "hq2"}, sample.Now())
		r.refused(asked.MayReplace(r.Context(), 0, "hq1", register, true), "hq2 is being replaced")

		r.powerOff(r.machines[2])
		time.Sleep(5 * time.Second)
		r.refused(asked.MayReplace(r.Context(), 0, "hq1", &access.State{}, true), "hq2 does not answer")
		r.refused(asked.Retire(r.Context(), "hq1", true), "hq2 does not answer")
		r.check(asked.MayReplace(r.Context(), 0, "hq2", &access.State{}, false))
		r.check(asked.Retire(r.Context(), "hq2", false))
	})
}

func TestRetirementsAtOnceDoNotCountOnEachOther(t *testing.T) {
	inBubble(t, 5, 1, func(r *rig) {
		r.powerOff(r.machines[4])
		time.Sleep(5 * time.Second)
		results := make(chan error)
		for _, m := range r.machines[:3] {
			go func() { results <- m.Retire(r.Context(), m.name, false) }()
		}
		r.refused(errors.Join(<-results, <-results, <-results), "too few")
		time.Sleep(10 * time.Second)
		r.check(r.machines[3].Ready())
	})
}

func TestOnlyAMachineThatLeftWithItsDataCopiedMayBeWipedFreely(t *testing.T) {
	inBubble(t, 5, 1, func(r *rig) {
		time.Sleep(10 * time.Second)
		leader, _ := r.roles()
		others := slices.DeleteFunc(r.live(), func(m *machine) bool { return m == leader })
		r.check(leader.Retire(r.Context(), others[0].name, false))
		r.check(leader.Retire(r.Context(), others[1].name, true))
		r.check(leader.Retire(r.Context(), leader.name, false))
		time.Sleep(5 * time.Second)
		for _, m := range r.machines {
			if _, err := m.disk.Stat("/data/" + datadir.HandedOver); (err == nil) != (m == leader || m == others[0]) {
				r.Errorf("the receipt of %s: %v", m.name, err)
			}
		}
	})
}

func TestARetirementThatIsCutShortLeavesNoMachineHalfGone(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		asked, before := r.machines[0], r.any().Config().Version
		ctx, cancel := context.WithCancel(r.Context())
		go func() {
			for asked.Config().Version == before {
				time.Sleep(10 * time.Microsecond)
			}
			cancel()
		}()
		if asked.Retire(ctx, "hq2", false) == nil {
			r.Fatal("it was not cut short")
		}
		time.Sleep(10 * time.Second)
		r.check(asked.MayReplace(r.Context(), 0, "hq1", &access.State{}, false))
	})
}
