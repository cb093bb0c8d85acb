package hq

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// TakeSnapshot stores a person's request, unless it is stored. It goes to the farm until the farm sends it back.
func (h *HQ) TakeSnapshot(ctx context.Context, asked records.Alert) error {
	if err := h.needUpgrade(ctx, "a snapshot by hand"); err != nil {
		return err
	}
	return h.update(ctx, func(b *archive.Batch) error {
		before, err := index.GetRow(h.archive, asked.ID())
		if err != nil || before.Value != nil {
			return err
		}
		if asked.ByHand.By != records.ByWindsnap {
			newest, err := index.Get[[]byte](h.archive, index.LastByHand.Key())
			if err = errors.Join(err, model.RoomByHand(ctx, h, asked.Farm)); err != nil {
				return err
			}
			b.If = append(b.If, newest.Unchanged())
		}
		now := sample.Now()
		index.PutRow(b, before, &index.Row{Alert: asked, Received: now, Due: dueByHand(asked.ByHand, now), Open: true, Undelivered: true})
		return nil
	})
}

// dueByHand is the deadline of a request that headquarters first has now. It is no earlier than that of an alert whose window ends with it.
func dueByHand(asked *records.ByHand, now sample.Time) sample.Time {
	return max(now, asked.Window.To-plan.After) + recordWithin
}

// catalogByHand returns the catalogue of a request, once it is sure that this has all that the request names.
func (h *HQ) catalogByHand(a *records.Alert) (*catalog.Catalog, error) {
	cat, err := h.Catalog(a.ByHand.Catalog)
	if isUnknown(err) || a.ByHand.MoreOf != "" { // It may add to a snapshot whose rule the farm has given back.
		if lost, lostErr := h.rules.lost.Catalog(h.archive, a.ByHand.Catalog, a.Farm); lost != nil || lostErr != nil {
			cat, err = lost, lostErr
		}
	}
	if err != nil {
		return nil, err
	}
	fits := len(a.ByHand.Parts) > 0
	for _, part := range a.ByHand.Parts {
		fits = fits && part.Farm == a.Farm
		for _, id := range part.Turbines {
			fits = fits && cat.Farm(a.Farm).Turbine(id) != nil
		}
		for _, kind := range part.Kinds {
			fits = fits && int(kind) < len(cat.Kinds)
		}
	}
	if !fits {
		return nil, fmt.Errorf("%w: the request names a farm, turbine or sensor that its catalogue lacks", model.ErrNotFound)
	}
	return cat, nil
}

// answerInquiry tells the farm what need not cross the link again, of the old times that somebody has asked for.
func (s *session) answerInquiry(spans sample.Spans) error {
	if len(spans) == 0 {
		return nil
	}
	have, err := s.have(spans)
	if err == nil {
		s.send(&records.Down{Holdings: have})
	}
	return err
}
