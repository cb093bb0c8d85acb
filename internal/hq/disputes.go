package hq

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// besideWindow is how far outside a window a sample can decide whether one is missing at its end.
const besideWindow = sample.Second

// disputes is, by group, the spans in which pieces may change records that await nothing more.
// The judge has forgotten those alerts.
type disputes map[sample.Group]sample.Spans

// reopenStored has the alerts judged again whose records some stored pieces may change.
func (s *session) reopenStored(pieces []records.Piece) error {
	found := disputes{}
	err := s.hq.cpu.Do(s.ctx, s.claimFor(0), func() error {
		for i := range pieces {
			if err := s.findDisputes(found, pieces[i].Group, pieces[i].Span); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.reopenDisputed(found)
}

// reopenWanted does the same for all that a farm may still ship. Its last connection may have ended
// between the storing of a piece and reopenStored, and it won't send a span again that is filled.
func (s *session) reopenWanted(have []records.Have) error {
	found := disputes{}
	for _, h := range have {
		if err := s.findDisputes(found, h.Group, h.Spans[0].Hull(h.Spans[len(h.Spans)-1])); err != nil {
			return err
		}
	}
	return s.reopenDisputed(found)
}

func (s *session) findDisputes(found disputes, g sample.Group, span sample.Span) error {
	heads, err := s.hq.archive.Heads(s.farm, g, span)
	if err != nil || !overlap(heads) {
		return err
	}
	pieces := make([]records.Piece, len(heads))
	for i := range heads {
		if pieces[i], err = index.MarkedPiece(&heads[i]); err != nil {
			return err
		}
		if disputed := assemble.Disputed(pieces[:i], &pieces[i]).Clip(span); len(disputed) > 0 {
			for _, span := range disputed {
				found[g] = found[g].Add(sample.Span{From: span.From - besideWindow, To: span.To + besideWindow})
			}
		}
	}
	return nil
}

func overlap(heads []archive.Head) bool {
	var covered sample.Spans
	for i := range heads {
		if covered.Meets(heads[i].Span) {
			return true
		}
		covered = covered.Add(heads[i].Span)
	}
	return false
}

func (s *session) reopenAlerts(found disputes) error {
	var hull sample.Span
	for _, spans := range found {
		hull = hull.Hull(spans[0]).Hull(spans[len(spans)-1])
	}
	// An alert that is still collecting may have its record on the way, made without the pieces.
	alerts, err := s.hq.Alerts(s.ctx, model.Query{Since: hull.From - plan.After, Until: hull.To + nearby})
	if err != nil {
		return err
	}
	byHand, err := s.hq.Alerts(s.ctx, model.Query{ByHand: true, Since: hull.From - records.LongestByHand, Until: hull.To + nearby})
	if err != nil {
		return err
	}
	alerts = slices.DeleteFunc(append(alerts, byHand...), func(a model.Alert) bool { return a.Snapshot == "" || !s.needsAny(&a.Alert, found) })
	return updateAll(s.ctx, s.hq, alerts, s.reopen)
}

func (s *session) needsAny(a *records.Alert, spans disputes) bool {
	scope, err := s.hq.scope(a)
	return err == nil && slices.ContainsFunc(scope.Parts, func(part plan.Part) bool {
		for g, set := range spans {
			if part.Farm == s.farm && set.Meets(part.Span) && slices.Contains(part.Turbines, g.Turbine) && slices.Contains(part.Kinds, g.Kind) {
				return true
			}
		}
		return false
	})
}

func (s *session) reopen(b *archive.Batch, alerts iter.Seq2[int, model.Alert]) error {
	for _, alert := range alerts {
		before, err := index.GetRow(s.hq.archive, alert.ID())
		if err != nil {
			return err
		}
		if before.Value != nil {
			after := *before.Value
			after.Open, after.Reopened = true, after.Reopened+1
			index.PutRow(b, before, &after)
		}
	}
	return nil
}

// reopener has a connection's disputes share their writes. Each changes the rows of all the alerts that it
// concerns, on condition that nobody else has. So if a backlog's pieces each wrote for itself, only one would win at a time.
type reopener struct {
	turn chan struct{} // Full during a round, and the rest after it.

	mu   sync.Mutex
	next *round // The one that still takes disputes.
}

type round struct {
	found disputes
	done  chan struct{}
	err   error
}

// reopenDisputed returns once the alerts that need some spans will be judged again.
func (s *session) reopenDisputed(found disputes) error {
	if len(found) == 0 {
		return nil
	}
	r, isNew := s.reopener.join(found)
	if isNew {
		s.work.Go(func() { s.runRound(r) })
	}
	select {
	case <-r.done:
		return r.err
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// join adds disputes to the next round, and says whether the caller must start that.
func (o *reopener) join(found disputes) (r *round, isNew bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isNew = o.next == nil
	if isNew {
		o.next = &round{found: disputes{}, done: make(chan struct{})}
	}
	for g, spans := range found {
		o.next.found[g] = o.next.found[g].Union(spans)
	}
	return o.next, isNew
}

// runRound runs a round in its turn. It then rests for as long as that took, since the judge writes the same rows.
func (s *session) runRound(r *round) {
	o := &s.reopener
	o.turn <- struct{}{}
	defer func() { <-o.turn }()
	o.mu.Lock()
	o.next = nil
	o.mu.Unlock()

	began := time.Now()
	r.err = s.reopenAlerts(r.found)
	close(r.done)
	chans.Sleep(s.ctx, time.Since(began))
}
