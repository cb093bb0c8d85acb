package hq

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/version"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// machineRecord is a headquarters machine's report on itself.
type machineRecord struct {
	Started, At sample.Time
	Problems    []string `cbor:",omitempty"`
	Release     int      `cbor:",omitempty"` // Releases before 0.3.0 don't say.
	Version     string   `cbor:",omitempty"` // The release's name, from 0.4.0 on.
}

// heartbeat lets every machine tell which of the others are alive. It also opens this
// one for work: only after a write, because the first batch that the archive reports
// says to start afresh, and would end the first connections.
func (h *HQ) heartbeat() {
	record := machineRecord{Started: sample.Now(), Release: records.Release, Version: version.String()}
	for !h.archive.Ready() || h.noticeRestore() != nil {
		if !chans.Sleep(h.ctx, watchEvery) {
			return
		}
	}
	hasMarked := false
	for pause := time.Duration(0); chans.Sleep(h.ctx, pause); {
		if pause = watchEvery; !h.archive.Ready() {
			continue
		}
		b := archive.Batch{Vital: true} // Or a machine with a full disk would pass for one that is down.
		record.At, record.Problems = sample.Now(), h.problems()
		index.Set(&b, index.Machines.Named(h.opts.Settings.Name), record)
		if h.write(h.ctx, &b) == nil { // The others see a failure by this record's age.
			h.hasSaidRelease.Store(true)
		}
		hasMarked = hasMarked || h.archive.MarkStart(h.ctx) == nil
		_ = h.finishUpgradeIfDue(h.ctx) // It is tried again at the next beat.
		if pause = time.Duration(recordEvery); h.view() == nil {
			h.load()
		}
	}
}

// problems lists this machine's own.
func (h *HQ) problems() []string {
	problems := append(h.archive.Status().Problems, h.trends.Problems()...)
	if misread := h.misread.Load(); misread != nil {
		problems = append(problems, *misread...)
	}
	if h.slowness.isSpared(h.opts.Settings.Name) {
		problems = append(problems, slowProblem)
	}
	return append(problems, h.backups.Problems()...)
}

// Fleet returns the latest health of headquarters and of every farm.
func (h *HQ) Fleet(context.Context) (model.Fleet, error) {
	v, now := h.view(), sample.Now()
	if v == nil {
		return model.Fleet{}, errCatchingUp
	}
	undelivered, err := hook.Undelivered(h.archive, h.Policy().Webhooks)
	if err != nil {
		return model.Fleet{}, err
	}
	fleet := model.Fleet{Restored: v.lineage.At, Undelivered: undelivered}
	if fleet.BackedUp, err = backup.Last(h.archive); err != nil {
		return fleet, err
	}
	if fleet.Upgrade, err = h.desk().News(); err != nil {
		return fleet, err
	}
	if fleet.Upgrading, err = h.desk().Upgrading(); err != nil {
		return fleet, err
	}
	for _, member := range h.archive.Members() {
		record, err := index.Get[machineRecord](h.archive, index.Machines.Named(member.Name))
		if err != nil {
			return fleet, err
		}
		machine := records.EdgeHealth{Name: member.Name, State: "joining", Leader: member.Name == h.archive.Leader()}
		if record.Value != nil {
			machine.Release = record.Value.Version
		}
		switch r := record.Value; {
		case member.Name == h.opts.Settings.Name:
			machine.State, machine.Problems = "live", slices.Concat(h.problems(), restore.Losses(v.config, &v.policy, v.lineage, v.farms, now), deliveryProblems(undelivered, now))
			if r != nil {
				machine.Since = r.Started
			}
		case r != nil && now-r.At >= index.SilentAfter:
			machine.State, machine.Since = "down", r.At
		case r != nil && member.Voter:
			machine.State, machine.Since, machine.Problems = "live", r.Started, r.Problems
		}
		if machine.State == "live" {
			machine.Problems = append(machine.Problems, h.trendProblems(member)...)
		}
		fleet.HQ = append(fleet.HQ, machine)
	}
	for _, id := range slices.Sorted(maps.Keys(v.farms)) {
		record := v.farms[id]
		farm := model.Farm{ID: id, LinkUp: record.LinkUp(now), Behind: record.Behind, LastContact: record.LastContact, Config: record.Config, Release: record.Release, Health: record.Health, HealthAt: record.HealthAt, Shelves: record.Shelves}
		h.mu.Lock()
		farm.ReceivedBytes = h.received[id]
		h.mu.Unlock()
		if farm.Rules, err = h.coverageOf(v, id); err != nil {
			return fleet, err
		}
		fleet.Farms = append(fleet.Farms, farm)
	}
	return fleet, nil
}

// explain says why a farm has not sent something yet, as far as headquarters knows.
func (h *HQ) explain(farm int) (records.Reason, string) {
	var record *index.Farm
	if v := h.view(); v != nil {
		record = v.farms[farm]
	}
	if record == nil {
		return assemble.FarmUnreachable, fmt.Sprintf("Farm %d has never connected to headquarters.", farm)
	}
	if edge := h.unledEdge(farm, record); edge != "" {
		return assemble.NoQuorum, fmt.Sprintf("Farm %d's edge machine %s reaches headquarters, and has no quorum: too few of the farm's edge machines can reach one another. "+
			"The samples are sent when they can.", farm, edge)
	}
	if !record.LinkUp(sample.Now()) {
		return assemble.FarmUnreachable, fmt.Sprintf("Farm %d's link has been down since %s, or half or more of its edge machines have.", farm, clock(record.LastContact))
	}
	var text strings.Builder
	fmt.Fprintf(&text, "The samples have not come from farm %d yet.", farm)
	if h.restoredLately() {
		fmt.Fprintf(&text, " Headquarters was restored from a backup at %s, and samples that it had taken since that backup are gone unless the farm still has them.", clock(h.view().lineage.At))
	}
	if record.Clash != "" && record.Release < records.OldestPeer {
		text.WriteString(" They wait there until it is upgraded.")
	}
	if record.Health.Unread > 0 {
		fmt.Fprintf(&text, " It is up to %.0f s behind what its gateways are sending.", record.Health.UnreadFor.Seconds())
	}
	if backlog := record.Health.BacklogBytes; backlog >= 1e6 {
		fmt.Fprintf(&text, " About %d MB are waiting for its link.", backlog/1e6)
	}
	for _, edge := range record.Health.Edges {
		switch {
		case edge.State != "down":
		case edge.Since == 0: // The farm has no quorum, and so has not dated it.
			fmt.Fprintf(&text, " Its edge machine %s is out of reach.", edge.Name)
		default:
			fmt.Fprintf(&text, " Its edge machine %s has been down since %s.", edge.Name, clock(edge.Since))
		}
	}
	for _, problem := range h.archive.Status().Problems {
		fmt.Fprintf(&text, " At headquarters, %s.", problem)
	}
	return assemble.NotArrived, text.String()
}

func clock(t sample.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }
