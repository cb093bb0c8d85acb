package source

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A taker hears of an import a moment after its time, and until then logs a sensor under its old id alone.
// Each edge that has such an entry logs it again under the new one.

// stragglers is what a lane knows of those.
type stragglers struct {
	successions []series.Succession // The last of each kind that has forerunners.
	due         sample.Span         // Where there may be some that have not been logged again.
}

// follow takes a lane's last routing and its next.
func (s *stragglers) follow(turbine int, last, next *route.Table) {
	s.successions = nil
	for _, placed := range next.Lanes[turbine] {
		for kind := range placed.Kinds.All() {
			g := sample.Group{Turbine: turbine, Kind: kind}
			all := next.Successions(g)
			if all == nil || all[0].From == nil {
				continue
			}
			if s.successions = append(s.successions, all[0]); len(last.Successions(g)) < len(all) {
				s.due = s.due.Hull(all[0].Owed())
			}
		}
	}
}

func (s *stragglers) note(e *log.Entry) {
	for i := range s.successions {
		if s.successions[i].IsMissedBy(e) {
			s.due = s.due.Hull(e.Span)
		}
	}
}

func (s *Stages) runStragglers(ctx context.Context) {
	for chans.Sleep(ctx, time.Second) {
		s.passOnStragglers(ctx)
	}
}

func (s *Stages) passOnStragglers(ctx context.Context) {
	for _, l := range *s.lanes.Load() {
		l.lock()
		now := l.stragglers
		l.stragglers.due = sample.Span{}
		l.unlock()
		if now.due.Empty() || s.keepAll(ctx, l.inheritedFrom(ctx, &now)) {
			continue
		}
		l.lock()
		l.stragglers.due = l.stragglers.due.Hull(now.due)
		l.unlock()
		return
	}
}

func (l *lane) inheritedFrom(ctx context.Context, all *stragglers) (entries []log.Entry) {
	query := log.Query{Turbine: l.turbine, Span: all.due}
	for _, s := range all.successions {
		query.Kinds = query.Kinds.Or(s.Kinds())
	}
	missed := slices.DeleteFunc(l.Keeper.Local(query).Entries, func(e log.Entry) bool { return series.Inherited(&e, all.successions, nil).Kinds == "" })
	if len(missed) == 0 {
		return nil
	}
	query.Span = sample.Span{}
	for i := range missed {
		query.Span = query.Span.Hull(missed[i].Span)
	}
	byArrival := map[sample.Time][]log.Entry{}
	for _, e := range l.Keeper.Gather(ctx, query).Entries {
		byArrival[e.Arrived] = append(byArrival[e.Arrived], e)
	}
	for _, e := range missed {
		if heir := series.Inherited(&e, all.successions, byArrival[e.Arrived]); heir.Kinds != "" {
			entries = append(entries, heir)
		}
	}
	return entries
}
