package hq

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// handBackEvery is how long a farm gets to commit a pending alert by itself, and the pause between reminders.
	handBackEvery = 10 * time.Second
	handBackMost  = 2000
)

// handBackPending reminds the farm of its alerts, and their ends, that stay pending here. No edge that still runs may know of them.
func (s *session) handBackPending() error {
	for chans.Sleep(s.ctx, handBackEvery) {
		s.tendLostRules()
		var alerts []records.Alert
		due := sample.Now() - sample.Time(handBackEvery)
		add := func(row *index.Row) {
			if row.Received < due && len(alerts) < handBackMost {
				alerts = append(alerts, row.Alert)
			}
		}
		if err := errors.Join(s.eachRow(s.hq.lists.pending, add), s.eachRow(s.hq.lists.endPending, add)); err != nil {
			return err
		}
		if len(alerts) > 0 {
			s.send(&records.Down{Pending: alerts})
		}
	}
	return nil
}

// handBackEarlier gives a farm's new ledger the stored alerts that it has asked about, so that each keeps its snapshot id.
func (s *session) handBackEarlier(alerts []records.Alert) error {
	var down records.Down
	for i := range alerts {
		if !alerts[i].Earlier {
			continue
		}
		row, err := index.GetRow(s.hq.archive, alerts[i].ID())
		if err != nil {
			return err
		}
		known := alerts[i]
		if row.Value != nil { // Unless retention has deleted it.
			known = row.Value.Alert
		}
		known.Shelved, known.Earlier = false, false
		down.Pending = append(down.Pending, known)
		if rule, cat, err := s.hq.ruleOf(&known); err == nil && known.ByHand == nil && !isInForce(s.hq.Config(), rule) {
			down.Former.Add(rule, cat)
		}
	}
	if down.Pending != nil {
		s.send(&down)
	}
	return nil
}

func isInForce(config *records.Config, rule *records.Rule) bool {
	return config != nil && cmp.Or(findRule(config, rule.ID), &records.Rule{}).Version == rule.Version
}

// adoptDeclined ends the alerts that their farm will never commit, gives a pending one a snapshot of its own, and asks the farm for its samples.
func (s *session) adoptDeclined(declined []records.AlertID) error {
	for ids := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(declined))), rowsPerBatch) {
		var earlier []*index.Row
		if err := s.changeRows(ids, func(i int, old index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
			if old.Value == nil {
				return nil, nil
			}
			if old.Value.Committed() {
				earlier = append(earlier, old.Value)
				return restore.WithoutFarm(old.Value, s.isRefounded()), nil
			}
			a := old.Value.Alert
			a.Snapshot = fmt.Sprintf("f%d-hq-%s", s.farm, ids[i])
			row, err := s.newRow(&a, old.Value)
			if err != nil {
				return nil, err
			}
			return cmp.Or(restore.WithoutFarm(row, s.isRefounded()), row), nil
		}, func(b *archive.Batch, added []*index.Row) error {
			own := slices.Concat(added, earlier)
			earlier = nil
			return errors.Join(s.addCutsOf(b, added, false), s.addCutsOf(b, own, true))
		}); err != nil {
			return err
		}
	}
	return nil
}
