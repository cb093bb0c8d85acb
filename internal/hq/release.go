package hq

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A release drops the fields that it doesn't know from every record that it rewrites. So
// until all machines have said that they run 0.4.0 or later, what people would take for kept is refused.

// othersReleases returns what each other machine has last said that it runs. One that has said nothing counts as the oldest that may work.
func (h *HQ) othersReleases() (map[string]int, error) {
	releases := map[string]int{}
	for _, member := range h.archive.Members() {
		record, err := index.Get[machineRecord](h.archive, index.Machines.Named(member.Name))
		if err != nil {
			return nil, err
		}
		releases[member.Name] = cmp.Or(record.Value, &machineRecord{Release: records.OldestPeer}).Release
	}
	delete(releases, h.opts.Settings.Name) // With a full disk, it writes no heartbeat.
	return releases, nil
}

// machinesBefore lists the machines that may run a release before some other.
func (h *HQ) machinesBefore(release int) ([]string, error) {
	releases, err := h.othersReleases()
	maps.DeleteFunc(releases, func(_ string, theirs int) bool { return theirs >= release })
	return slices.Sorted(maps.Keys(releases)), err
}

// releaseTrouble says why the machine can't work beside the others yet, or returns nil.
func (h *HQ) releaseTrouble() error {
	if h.archive.Upgraded() {
		return nil
	}
	if !h.hasSaidRelease.Load() { // Until then, the others refuse changes for its sake.
		return errCatchingUp
	}
	tooOld, err := h.machinesBefore(records.OldestPeer)
	if len(tooOld) > 0 {
		return fmt.Errorf("upgrade or retire %s now: this release takes no farms beside one from before 0.3.0", strings.Join(tooOld, " and "))
	}
	return err
}

// refuseOldFarm takes the place of a welcome. Without that, a farm sends only its alerts, and keeps their samples.
func (s *session) refuseOldFarm() error {
	record := &s.steward.record
	record.Release = s.hello.Release
	record.Clash = fmt.Sprintf("upgrade farm %d now: it runs a release before 0.3.0, so its samples wait there, and it gets no change of rules, catalogue or users", s.farm)
	return s.record(s.ctx, &archive.Batch{})
}

// finishUpgrade shuts earlier releases out of the archive, if no machine runs one. Otherwise it lists those that may.
func (h *HQ) finishUpgrade(ctx context.Context) (waitingFor []string, err error) {
	if h.archive.Upgraded() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeLimit)
	defer cancel()
	if err := h.archive.Barrier(ctx); err != nil {
		return nil, err
	}
	if waitingFor, err = h.machinesBefore(records.Release4); err != nil || len(waitingFor) > 0 {
		return waitingFor, err
	}
	return nil, h.archive.Upgrade(ctx)
}

// needUpgrade refuses a change while a machine of an earlier release could lose it, or choke on it.
func (h *HQ) needUpgrade(ctx context.Context, change string) error {
	waitingFor, err := h.finishUpgrade(ctx)
	if len(waitingFor) > 0 {
		return fmt.Errorf("%w: headquarters is being upgraded, and an earlier release could lose %s. Upgrade or retire %s, and try again",
			model.ErrRefused, change, strings.Join(waitingFor, " and "))
	}
	return err
}

// beforeRelease6 names the machines and farms that may run an earlier release. A farm that has never connected has no past to misread.
func (h *HQ) beforeRelease6() ([]string, error) {
	v := h.view()
	if v == nil {
		return nil, errCatchingUp
	}
	names, err := h.machinesBefore(records.Release6)
	for _, farm := range v.config.Catalog.Farms {
		if known := v.farms[farm.ID]; known != nil && known.Release != 0 && known.Release < records.Release6 {
			names = append(names, fmt.Sprint("farm ", farm.ID))
		}
	}
	return names, err
}

// mayChangeCatalog refuses what a machine or farm of an earlier release would drop or misread.
func (h *HQ) mayChangeCatalog(old, next *catalog.Catalog) error {
	change := next.NeedsRelease6(old)
	if change == "" {
		return nil
	}
	earlier, err := h.beforeRelease6()
	if len(earlier) > 0 {
		return fmt.Errorf("%w: %s needs release 0.6.0 everywhere. Upgrade %s, and try again", model.ErrRefused, change, catalog.SomeOf(earlier))
	}
	return err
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

// awaitUpgrade holds back the welcome, and so the pieces, of a farm that was upgraded before all of headquarters.
func (s *session) awaitUpgrade() error {
	for s.hello.Release >= records.Release4 && !s.hq.archive.Upgraded() {
		if !chans.Sleep(s.ctx, stewardEvery) {
			return context.Cause(s.ctx)
		}
	}
	return nil
}
