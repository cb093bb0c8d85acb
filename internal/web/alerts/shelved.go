package alerts

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Headquarters stores whether each alert is shelved, because it keeps alerts for longer than
// shelves. A farm stores nothing: this file works it out whenever an alert is shown.

// shelvesEvery is how soon the start or end of a shelf shows in a farm's feed.
const shelvesEvery = 500 * time.Millisecond

func (s *Server) IsShelved(a *model.Alert) bool {
	if s.HQ != nil {
		return a.Shelved
	}
	return records.Shelves(s.Backend.Shelves()).Cover(&a.Alert, sample.Now())
}

// Search returns the alerts that a query selects.
func (s *Server) Search(ctx context.Context, q model.Query) ([]model.Alert, error) {
	if err := s.checkComponent(q.Component); err != nil {
		return nil, err
	}
	if q.Now = s.Backend.Config(); s.HQ != nil || q.Shelved == nil && q.TakesAnySubject() {
		return s.Backend.Alerts(ctx, q)
	}
	wider := q
	wider.Shelved, wider.Limit = nil, 0
	alerts, err := s.Backend.Alerts(ctx, wider)
	alerts = slices.DeleteFunc(slices.Clone(alerts), func(a model.Alert) bool { return !q.Has(&a, s.Backend.RuleOf) })
	for i := range alerts {
		alerts[i].Shelved = s.IsShelved(&alerts[i])
	}
	return q.Select(slices.Values(alerts)), err
}

// AnnounceShelves tells a farm's feed of the active alerts that a shelf's start or end changes.
func (s *Server) AnnounceShelves() {
	var announced records.Shelves
	for chans.Sleep(s.Life, shelvesEvery) {
		now := sample.Now()
		inForce := records.Shelves(s.Backend.Shelves()).InForce(now)
		if slices.Equal(inForce, announced) {
			continue
		}
		same := func(a model.Alert) bool { return namedBy(announced, &a) == namedBy(inForce, &a) }
		if err := s.Backend.Feed().Update(func() ([]model.Alert, error) {
			active, err := s.Backend.Alerts(s.Life, model.Query{Active: new(true)})
			return slices.DeleteFunc(slices.Clone(active), same), err
		}); err == nil {
			announced = inForce
		}
	}
}

func namedBy(shelves records.Shelves, a *model.Alert) bool {
	return slices.ContainsFunc(shelves, func(s records.Shelf) bool { return s.Names(&a.Alert) })
}
