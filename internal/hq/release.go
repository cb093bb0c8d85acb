package hq

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A release drops the fields that it doesn't know from every record that it rewrites. So nothing is stored that
// some machine would lose until the upgrade is final: the archive then has a format which earlier releases refuse.

// machinesBefore lists the machines that may run a release before some other. One that has said nothing counts as the oldest that may work.
func (h *HQ) machinesBefore(release int) (names []string, _ error) {
	if h.archive.Upgraded() {
		return nil, nil
	}
	for _, member := range h.archive.Members() {
		record, err := index.Get[machineRecord](h.archive, index.Machines.Named(member.Name))
		if err != nil {
			return nil, err
		}
		isSelf := member.Name == h.opts.Settings.Name // With a full disk, it writes no heartbeat.
		if !isSelf && cmp.Or(record.Value, &machineRecord{Release: records.OldestPeer}).Release < release {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// releaseTrouble says why the machine can't work beside the others yet, or returns nil.
func (h *HQ) releaseTrouble() error {
	if !h.hasSaidRelease.Load() && !h.archive.Upgraded() { // Until then, the others refuse changes for its sake.
		return errCatchingUp
	}
	tooOld, err := h.machinesBefore(records.OldestPeer)
	if len(tooOld) > 0 {
		return fmt.Errorf("upgrade or retire %s now: this release takes no farms beside one from before 0.5.0", strings.Join(tooOld, " and "))
	}
	return err
}

// refuseOldFarm takes the place of a welcome. Without that, a farm sends only its alerts, and keeps their samples.
func (s *session) refuseOldFarm() error {
	record := &s.steward.record
	record.Release = s.hello.Release
	record.Clash = fmt.Sprintf("upgrade farm %d now: it runs a release before 0.5.0, so its samples wait there, and it gets no change of rules, catalogue or users", s.farm)
	return s.record(s.ctx, &archive.Batch{})
}

// finishUpgrade makes it final, if no machine runs an earlier release. Otherwise it lists those that may.
func (h *HQ) finishUpgrade(ctx context.Context) (waitingFor []string, err error) {
	if h.archive.Upgraded() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeLimit)
	defer cancel()
	if err := h.archive.Barrier(ctx); err != nil {
		return nil, err
	}
	if waitingFor, err = h.machinesBefore(records.Release6); err != nil || len(waitingFor) > 0 {
		return waitingFor, err
	}
	return nil, h.archive.Upgrade(ctx)
}

// finishUpgradeIfDue leaves headquarters a way back until a farm has been upgraded, which has none.
func (h *HQ) finishUpgradeIfDue(ctx context.Context) error {
	isDue := h.archive.Outdated()
	if v := h.view(); v != nil {
		for _, farm := range v.farms {
			isDue = isDue || farm.Release >= records.Release6
		}
	}
	if !isDue {
		return nil
	}
	_, err := h.finishUpgrade(ctx)
	return err
}

// needUpgrade refuses a change while a machine that is too old to work beside this one could lose it, or choke on it.
func (h *HQ) needUpgrade(ctx context.Context, change string) error {
	tooOld, err := h.machinesBefore(records.OldestPeer)
	if len(tooOld) > 0 {
		return fmt.Errorf("%w: headquarters is being upgraded, and an earlier release could lose %s. Upgrade or retire %s, and try again",
			model.ErrRefused, change, strings.Join(tooOld, " and "))
	} else if err != nil {
		return err
	}
	return h.finishUpgradeIfDue(ctx)
}

// isBeforeRelease6 is false of a farm that has never connected. That has no past to misread, and is given nothing that it would.
func (v *view) isBeforeRelease6(farm int) bool {
	known := v.farms[farm]
	return known != nil && known.Release != 0 && known.Release < records.Release6
}

// needRelease6 refuses a change while a machine of headquarters, or one of some farms, runs an earlier release. Otherwise it makes the upgrade final.
func (h *HQ) needRelease6(ctx context.Context, v *view, change string, farms []int) error {
	earlier, err := h.machinesBefore(records.Release6)
	for _, farm := range farms {
		if v.isBeforeRelease6(farm) {
			earlier = append(earlier, fmt.Sprint("farm ", farm))
		}
	}
	if err == nil && earlier == nil {
		earlier, err = h.finishUpgrade(ctx)
	}
	if len(earlier) > 0 {
		return fmt.Errorf("%w: %s needs release 0.6.0. Upgrade %s, and try again", model.ErrRefused, change, catalog.SomeOf(earlier))
	}
	return err
}

// needRelease6Everywhere is for a change that every farm of the catalogue gets.
func (h *HQ) needRelease6Everywhere(ctx context.Context, change string) error {
	v := h.view()
	if v == nil {
		return errCatchingUp
	}
	var farms []int
	for _, farm := range v.config.Catalog.Farms {
		farms = append(farms, farm.ID)
	}
	return h.needRelease6(ctx, v, change, farms)
}

// mayChangeCatalog refuses what a machine or farm of an earlier release would drop or misread.
func (h *HQ) mayChangeCatalog(ctx context.Context, old, next *catalog.Catalog) error {
	if change := next.NeedsRelease6(old); change != "" {
		return h.needRelease6Everywhere(ctx, change)
	}
	return nil
}

// mayLimitAccounts is needUpgrade for a change of the accounts that limits one to farms. No other change of them waits.
func (h *HQ) mayLimitAccounts(ctx context.Context, before, after []byte) error {
	if h.archive.Upgraded() {
		return nil
	}
	old, oldErr := access.Decode(before)
	next, err := access.Decode(after)
	if err := cmp.Or(oldErr, err); err != nil {
		return err
	}
	for _, account := range next.Accounts {
		if was := old.Find(account.Name); len(account.Farms) > 0 && (was == nil || len(was.Farms) == 0) {
			return h.needUpgrade(ctx, "an account's farms")
		}
	}
	return nil
}
