package store

import (
	"bytes"
	"context"

	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

// hasEvents is the kind of a summary's first entry, if its rows have their events.
const hasEvents = 1

// mostSummed is how many changes a summary's row lists. One with more has tooBusy in their place, and its ten-minute rows are read.
const mostSummed = 500

var tooBusy = []byte{0}

// stepEvents joins the event logs of a step's rows.
type stepEvents struct {
	all    events.Log
	isBusy bool
}

func (s *stepEvents) add(encoded []byte) {
	if encoded == nil || s.isBusy {
		return
	}
	var next events.Log
	next.Decode(encoded)
	if s.isBusy = s.all.Hold != 0 && s.all.Hold != next.Hold; !s.isBusy {
		s.all.Extend(&next)
	}
	if s.isBusy = s.isBusy || s.all.Stays() > len(s.all.Tracks)+mostSummed; s.isBusy {
		s.all = events.Log{}
	}
}

func (s *stepEvents) encode() []byte {
	switch {
	case s.isBusy:
		return tooBusy
	case s.all.Hold == 0:
		return nil
	}
	return s.all.Append(nil)
}

// readEvents is Read for the part of a query that lies in one book.
func (b *book) readEvents(ctx context.Context, q Query, visit func(*trend.Row) error) error {
	summary := b.summary(ctx, q)
	if q.Step = 1; summary == nil {
		return q.sum(b.stored(ctx), visit)
	}
	for end := q.To; q.From < end; q.From = q.To {
		q.To = min(end, q.From.Floor(summaryStep)+summaryStep)
		quiet, busy := q, q
		quiet.From, busy.Turbines = q.From.Floor(summaryStep), nil
		err := quiet.sum(summary, func(r *trend.Row) error {
			if !bytes.Equal(r.Events, tooBusy) {
				return visit(r)
			}
			busy.Turbines = append(busy.Turbines, r.Group.Turbine)
			return nil
		})
		if err == nil && busy.Turbines != nil {
			err = busy.sum(b.stored(ctx), visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addEventsToSummary writes a summary again that was made without them.
func (b *book) addEventsToSummary(ctx context.Context) error {
	if head, err := b.entryAt(summarySuffix, false); err == nil && head.cell.Kind != hasEvents && head.dayDigest == b.digest.Load() {
		return b.summarise(ctx, head.dayDigest)
	}
	return nil
}

// takeEvents gives a row the events that another has and it lacks. Where both saw a sensor, the one with more samples counts.
// It reports whether that has changed any.
func takeEvents(row, other *trend.Row) bool {
	had := row.Events
	row.Events = events.Fill(had, other.Events, func(sensor int) bool { return other.Stat(sensor).Count > row.Stat(sensor).Count })
	return !bytes.Equal(had, row.Events)
}
