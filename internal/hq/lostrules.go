package hq

import (
	"cmp"
	"errors"
	"iter"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// recoverRules has the records made of the farm's alerts that were stored without their rules.
func (s *session) recoverRules() error {
	alerts, err := index.Search(s.ctx, s.hq.archive, model.Query{Farm: s.farm, State: api.Partial, Limit: farmRemembers})
	if err = cmp.Or(err, index.Each(s.hq.archive, index.Ruleless, sample.Forever, func(rows []index.Record[index.Row]) error {
		for _, row := range rows {
			if row.Value.Alert.Farm == s.farm {
				alerts = append(alerts, row.Value.View())
			}
		}
		return nil
	})); err != nil {
		return err
	}
	var void []records.AlertID
	outcomes := map[[3]int]error{}
	for i := range alerts {
		a := &alerts[i]
		row, err := index.GetRow(s.hq.archive, a.ID())
		if err != nil {
			return err
		}
		if !restore.AwaitsRule(row.Value) {
			continue
		}
		key := [3]int{a.Rule, a.Version, int(a.RuleSum)}
		if a.ByHand != nil {
			key[1] = a.ByHand.Catalog
		}
		if _, isAsked := outcomes[key]; !isAsked {
			outcomes[key] = s.recoverRule(&a.Alert)
		}
		if err := outcomes[key]; err != nil && !errors.Is(err, restore.ErrNotAtFarm) {
			return err
		}
		if _, _, err := s.hq.ruleOf(&a.Alert); err == nil || len(row.Value.Revisions) == 0 {
			void = append(void, a.ID())
		}
	}
	return s.reopenVoid(void)
}

// recoverRule asks the farm for an alert's rule, unless headquarters has it.
func (s *session) recoverRule(a *records.Alert) error {
	if _, _, err := s.hq.rule(a); !isUnknown(err) {
		return err
	}
	ask := func(ask records.Ask) (*records.Answer, error) { return s.hq.ask(s.ctx, s.farm, ask) }
	return s.hq.update(s.ctx, func(b *archive.Batch) error {
		if a.ByHand != nil {
			_, err := restore.RecoverCatalog(s.hq.archive, b, s.farm, a.ByHand.Catalog, ask)
			return err
		}
		return restore.RecoverRule(s.hq.archive, b, s.farm, a.Rule, a.Version, ask)
	})
}

// reopenVoid has some alerts judged at last, and asks for their samples. One whose rule is not to be had gets a record that says so.
func (s *session) reopenVoid(void []records.AlertID) error {
	return updateAll(s.ctx, s.hq, void, func(b *archive.Batch, ids iter.Seq2[int, records.AlertID]) error {
		var opened []*index.Row
		for _, id := range ids {
			before, err := index.GetRow(s.hq.archive, id)
			if err != nil {
				return err
			}
			if !restore.AwaitsRule(before.Value) {
				continue
			}
			after := *before.Value
			switch _, _, err := s.hq.ruleOf(&after.Alert); {
			case err == nil:
				after.Open, opened = true, append(opened, &after)
			case !isUnknown(err):
				return err
			case len(after.Revisions) == 0:
				after.Revisions = []index.Revision{{State: records.Partial, Saved: sample.Now()}}
			}
			index.PutRow(b, before, &after)
		}
		return errors.Join(s.addCutsOf(b, opened, false), s.addCutsOf(b, opened, true))
	})
}

// tendLostRules recovers rules if some may be lost, and can be had. What fails is tried again.
func (s *session) tendLostRules() {
	if s.hello.Release < records.OldestPeer || s.hasRules.Swap(true) {
		return
	}
	if err := s.recoverRules(); err != nil {
		s.log.Warn("could not get lost rules back from a farm", "farm", s.farm, "error", err)
		s.hasRules.Store(false)
	}
}

func (s *session) lacksRuleOf(a records.Alert) bool {
	_, _, err := s.hq.ruleOf(&a)
	return isUnknown(err)
}
