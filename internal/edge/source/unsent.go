package source

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// isUnsent reports whether no field gateway has sent anything of a group since its turbine's times came into doubt.
// The farm then holds back none of its samples, and must not say that it has yet to send them.
func (c *channel) isUnsent(ctx context.Context) bool {
	c.lock()
	isUnheard := c.hearing.last.IsZero()
	c.unlock()
	if !isUnheard {
		return false
	}
	inDoubt := sample.Span{From: sample.Now(), To: sample.Now()}
	c.Ledger.Read(func(farm *state.State) {
		for _, u := range farm.Undated {
			if u.Group.Turbine == c.turbine && (u.IsMove() || u.Until >= inDoubt.To-state.UndatedKeptFor) {
				inDoubt.From = earlier(inDoubt.From, u.Settled)
			}
		}
	})
	inDoubt.From -= stepSeenWithin
	isFieldGateways := func(e log.Entry) bool { return !isBatchGateways(&e) }
	return !slices.ContainsFunc(c.entries(ctx, inDoubt, true).Entries, isFieldGateways) // An earlier primary may have heard it.
}

// isDated reports whether a group has been live beyond a span, so that no other's doubt bears on that.
func (c *channel) isDated(span sample.Span) bool {
	c.lock()
	defer c.unlock()
	awaitsLook := c.dates.due || c.dates.looking
	return !awaitsLook && cmp.Or(c.watch, &c.waits.unread).DatedThrough(c.group.Kind) >= span.To
}

func isBatchGateways(e *log.Entry) bool { return e.Form == log.Batch || e.Flags&log.Unsent != 0 }

// unsentIn returns the spans for which a kind's batch gateway has said that it sent nothing.
func unsentIn(entries []log.Entry, kind sample.KindID) (spans sample.Spans) {
	for i := range entries {
		if e := &entries[i]; e.Flags&log.Unsent != 0 && e.Kinds.Has(kind) {
			spans = spans.Add(e.Span)
		}
	}
	return spans
}
