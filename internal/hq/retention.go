package hq

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	day       = 24 * sample.Hour
	tidyEvery = time.Hour
	// nearby is more than an alert's causes can reach back.
	nearby = 6 * sample.Hour
	// shelfLife is how long an expired shelf is listed. It outlasts a farm's memory of it.
	shelfLife = 30 * day
	// sheetSlack is more than a shared sheet's span can differ from one alert's.
	sheetSlack = sample.Minute
	// dropsPerBatch keeps deleting from delaying acknowledgements.
	dropsPerBatch = 256
)

// tidy deletes what has expired, for as long as ctx lasts.
func (h *HQ) tidy(ctx context.Context) {
	var tidied sample.Time
	for days := 0; chans.Sleep(ctx, time.Minute); {
		now := h.witnessedNow()
		if time.Duration(now-tidied).Abs() < tidyEvery && days == h.Policy().RetentionDays {
			continue
		}
		tidied, days = now, h.Policy().RetentionDays
		err := errors.Join(h.expireShelves(ctx, now), h.expireCases(ctx, now, h.cutoff(now)))
		if cutoff := h.cutoff(now); cutoff > 0 {
			err = errors.Join(err, h.expireAlerts(ctx, cutoff))
		}
		if err != nil && ctx.Err() == nil {
			h.log.Warn("could not delete all that has expired", "error", err)
		}
	}
}

// cutoff is the time up to which retention deletes, or zero.
func (h *HQ) cutoff(now sample.Time) sample.Time {
	if days := sample.Time(h.Policy().RetentionDays); days > 0 && days < now/day {
		return now - days*day
	}
	return 0
}

// lastCutoff is the latest by which anything has been deleted, whatever the policy is now.
func (h *HQ) lastCutoff() (sample.Time, error) {
	last, err := index.Get[sample.Time](h.archive, index.Expired.Key())
	if last.Value == nil {
		return 0, err
	}
	return *last.Value, nil
}

// hasExpired reports whether an alert that headquarters lacks is one that retention has deleted. A farm
// remembers it for longer, and sends it again if somebody acts on it there.
func (h *HQ) hasExpired(a *records.Alert) (bool, error) {
	if !a.Resent || a.Cleared == 0 {
		return false, nil
	}
	return h.isPastRetention(a.Time)
}

func (h *HQ) isPastRetention(t sample.Time) (bool, error) {
	last, err := h.lastCutoff()
	return t <= max(last, h.cutoff(h.witnessedNow())), err
}

func (h *HQ) expireShelves(ctx context.Context, now sample.Time) error {
	return h.update(ctx, func(b *archive.Batch) error {
		shelves, err := index.All[records.Shelf](h.archive, index.Shelves.Range())
		for _, shelf := range shelves {
			if now-shelf.Value.Until > shelfLife {
				b.If, b.Delete = append(b.If, shelf.Unchanged()), append(b.Delete, shelf.Key)
			}
		}
		return err
	})
}

// sweep is one pass of retention. Its spans are by farm.
type sweep struct {
	*HQ
	cutoff        sample.Time
	kept, deleted map[int]sample.Spans
	// linked has the linked snapshots of the alerts that stay.
	linked map[records.AlertID]bool
	held   caseHolds
}

// expireAlerts deletes the alerts that were saved before cutoff, unless they are on
// hold, active or still being revised. Then it deletes the samples that no other alert
// needs. In that order, a crash leaves spare samples, and never a snapshot without them.
func (h *HQ) expireAlerts(ctx context.Context, cutoff sample.Time) error {
	s := sweep{h, cutoff, map[int]sample.Spans{}, map[int]sample.Spans{}, map[records.AlertID]bool{}, caseHolds{}}
	for _, list := range []index.Term{index.Every, index.ByHand} { // Linked snapshots come last, when it is known which alerts stay.
		if err := index.Each(h.archive, list, cutoff+nearby, func(rows []index.Record[index.Row]) error {
			return s.rows(ctx, slices.DeleteFunc(rows, func(row index.Record[index.Row]) bool { return row.Value.Alert.IsLinked() != (list == index.ByHand) }))
		}); err != nil {
			return err
		}
	}
	for {
		if err := s.dropSamples(ctx); !errors.Is(err, archive.ErrConflict) {
			return err
		}
	}
}

// dropSamples deletes what only the deleted alerts needed. Somebody may ask for that very time by hand
// meanwhile, and get a record of it. Each deletion then fails with a conflict, and must be worked out again.
func (s *sweep) dropSamples(ctx context.Context) error {
	last, err := index.Get[[]byte](s.archive, index.LastByHand.Key())
	if err != nil {
		return err
	}
	noneSince := []archive.Condition{last.Unchanged()}
	if err := index.Each(s.archive, index.ByHand, s.cutoff+nearby, s.keepByHand); err != nil {
		return err
	}
	var sheetsKept sample.Spans
	for _, spans := range s.kept {
		for _, span := range spans {
			sheetsKept = sheetsKept.Add(sample.Span{From: span.From - sheetSlack, To: span.To + sheetSlack})
		}
	}
	b := archive.Batch{If: noneSince}
	for farm, deleted := range s.deleted {
		// Later samples may be a backlog whose alerts are only now arriving.
		old := sample.Span{To: min(s.cutoff, deleted[len(deleted)-1].To+sheetSlack)}
		for _, free := range s.kept[farm].Holes(old) {
			if !deleted.Meets(free) {
				continue
			}
			if err := s.dropPieces(ctx, farm, free, noneSince); err != nil {
				return err
			}
			for _, span := range sheetsKept.Holes(free) {
				b.Clear = append(b.Clear, archive.Range{From: index.Sheets.Key(uint64(span.From + 1)), To: index.Sheets.Key(uint64(span.To + 1))})
			}
		}
	}
	return s.write(ctx, &b)
}

func (s *sweep) keepByHand(rows []index.Record[index.Row]) error {
	for _, row := range rows {
		addSpans(s.kept, &assemble.Scope{Parts: row.Value.Alert.ByHand.Parts})
	}
	return nil
}

func (s *sweep) rows(ctx context.Context, rows []index.Record[index.Row]) error {
	if err := s.held.refresh(ctx, s.HQ); err != nil {
		return err
	}
	b := archive.Batch{If: []archive.Condition{s.held.asOf.Unchanged()}}
	var going []*assemble.Scope
	var links []records.Link // Of those.
	for i, record := range rows {
		if b.RecordBytes() >= rowBytesPerBatch {
			if err := s.rows(ctx, rows[i:]); err != nil {
				return err
			}
			break
		}
		row := record.Value
		scope, err := s.scope(&row.Alert)
		if isUnknown(err) {
			scope = &assemble.Scope{}
		} else if err != nil {
			return err
		}
		a := row.View()
		ofSnapshot, err := index.Get[model.Review](s.archive, index.Reviews.Named(a.Snapshot))
		if err != nil {
			return err
		}
		if row.Review == nil && ofSnapshot.Value != nil {
			a.Review = *ofSnapshot.Value
		}
		own := cmp.Or(row.Course, &records.Course{}).Links
		recent := max(a.Time, a.Saved) > s.cutoff || slices.ContainsFunc(own, func(l records.Link) bool { return l.Time > s.cutoff })
		if a.Review.Hold || s.held.alerts[a.ID()] || row.Open || a.Cleared == 0 || recent || s.linked[a.ID()] {
			addSpans(s.kept, scope)
			s.keepLinked(own)
			continue
		}
		b.If = append(b.If, ofSnapshot.Unchanged())
		index.PutRow(&b, record, nil)
		if a.Review.Verdict != "" || a.Review.Note != "" {
			index.Set(&b, index.Remains.Key(index.Number(record.Key)), a.Review)
		}
		going, links = append(going, scope), append(links, own...)
	}
	if last, err := s.lastCutoff(); err != nil {
		return err
	} else if len(going) > 0 && last < s.cutoff {
		index.Set(&b, index.Expired.Key(), s.cutoff)
	}
	into := s.deleted
	if err := s.write(ctx, &b); errors.Is(err, archive.ErrConflict) {
		into = s.kept // Someone has just touched one of them. They wait for the next pass.
		s.keepLinked(links)
	} else if err != nil {
		return err
	}
	for _, scope := range going {
		addSpans(into, scope)
	}
	return nil
}

func (s *sweep) keepLinked(links []records.Link) {
	for _, link := range links {
		s.linked[link.To] = true
	}
}

func addSpans(byFarm map[int]sample.Spans, scope *assemble.Scope) {
	for _, part := range scope.Parts {
		if !byFarm[part.Farm].Covers(part.Span) {
			byFarm[part.Farm] = byFarm[part.Farm].Add(part.Span)
		}
	}
}

func (s *sweep) dropPieces(ctx context.Context, farm int, span sample.Span, conditions []archive.Condition) error {
	groups, err := s.archive.Groups(farm)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(groups, dropsPerBatch) {
		b := archive.Batch{If: conditions}
		for _, g := range some {
			b.Drop = append(b.Drop, archive.Drop{Farm: farm, Group: g, Span: span})
		}
		if err := s.write(ctx, &b); err != nil {
			return err
		}
	}
	return nil
}
