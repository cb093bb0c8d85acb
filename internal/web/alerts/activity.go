package alerts

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	activityDays = 7
	// maxCounted bounds the alerts that one answer reads: some thirty storms.
	maxCounted = 200_000
)

// tally adds up one rule's alerts.
type tally struct {
	api.RuleActivity
	places map[[2]int]int // Alerts by farm and turbine.
}

// RuleActivity counts each rule's alerts or recordings of the last week, and those that are still active.
func (s *Server) RuleActivity(c *serve.Call) (any, error) {
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	leave, err := s.Listing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	tallies := map[int]*tally{}
	for _, rule := range config.Rules {
		tallies[rule.ID] = &tally{api.RuleActivity{Rule: rule.ID}, map[[2]int]int{}}
	}
	since := sample.Now() - activityDays*24*sample.Hour
	reached, err := s.eachAlert(c, model.Query{Since: since}, func(a *model.Alert) { tallies[a.Rule].count(a) })
	if err != nil {
		return nil, err
	}
	if _, err = s.eachAlert(c, model.Query{Active: new(true)}, func(a *model.Alert) { tallies[a.Rule].countActive(a) }); err != nil {
		return nil, err
	}
	recorded := model.Query{Since: reached, ByHand: true, Linked: new(true), Reason: records.OfRule}
	if _, err = s.eachAlert(c, recorded, func(a *model.Alert) { tallies[a.ByHand.Rule].countRecording() }); err != nil {
		return nil, err
	}
	out := api.Activity{Since: api.Time(reached), Rules: []api.RuleActivity{}}
	for _, t := range tallies {
		out.Rules = append(out.Rules, t.result())
	}
	slices.SortFunc(out.Rules, func(a, b api.RuleActivity) int { return cmp.Or(b.Alerts-a.Alerts, a.Rule-b.Rule) })
	return out, nil
}

// eachAlert visits a search's alerts, newest first, with a turn on a processor for each slice. It stops
// after maxCounted, and returns the time since which it has visited all.
func (s *Server) eachAlert(c *serve.Call, q model.Query, visit func(*model.Alert)) (sample.Time, error) {
	q.Limit = LaterSlice
	for read := 0; read < maxCounted; read += q.Limit {
		var alerts []model.Alert
		err := s.Compute(c, func() (err error) {
			alerts, err = s.Backend.Alerts(c.Context(), q)
			return err
		})
		for i := range alerts {
			visit(&alerts[i])
		}
		if err != nil || len(alerts) < q.Limit {
			return q.Since, err
		}
		last := &alerts[len(alerts)-1]
		q.Before, q.Until = model.Position{Time: last.Time, ID: last.ID()}, last.Time
	}
	return q.Until + 1, nil
}

// counts reports whether an alert belongs in a tally, which is nil for a rule that has been removed.
func (t *tally) counts(a *model.Alert) bool { return t != nil && a.Stands() != records.Withdrawn }

func (t *tally) count(a *model.Alert) {
	if t.counts(a) {
		t.Alerts++
		t.places[[2]int{a.Farm, a.Key.Turbine}]++
	}
}

func (t *tally) countRecording() {
	if t != nil {
		t.Recordings++
	}
}

func (t *tally) countActive(a *model.Alert) {
	if t.counts(a) {
		t.Active++
		t.ActiveSince = api.Time(a.Time)
	}
}

func (t *tally) result() api.RuleActivity {
	inOrder := func(a, b [2]int) int { return slices.Compare(a[:], b[:]) }
	for _, place := range slices.SortedFunc(maps.Keys(t.places), inOrder) {
		if t.Noisiest == nil || t.places[place] > t.Noisiest.Alerts {
			t.Noisiest = &api.PlaceCount{Farm: place[0], Turbine: place[1], Alerts: t.places[place]}
		}
	}
	return t.RuleActivity
}
