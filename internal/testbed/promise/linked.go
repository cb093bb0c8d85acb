package promise

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

// noteLinked holds the snapshots that farms have taken of their own accord against what was sent. The link may have carried what they have, once.
func (c *checker) noteLinked(ctx context.Context, hq Headquarters) error {
	linked, err := hq.Alerts(ctx, client.AlertSearch{Linked: true})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeBadRequest && c.rec.Engine != "" {
		return nil // That engine takes none.
	} else if err != nil {
		return fmt.Errorf("list the linked snapshots: %w", err)
	}
	for _, a := range linked {
		if a.Raised > api.Time(c.rec.Ended.UnixNano()) {
			continue
		}
		subject := "linked snapshot " + a.Snapshot
		if !slices.ContainsFunc(c.alerts, func(of *alert) bool { return of.ID == a.ByHand.MoreOf }) && a.ByHand.Reason != api.LinkRecorded {
			c.broken(OneID, subject, "is of the alert %s, which is not listed", a.ByHand.MoreOf)
		}
		all, err := c.fetch(ctx, hq, client.SampleRequest{Snapshot: a.Snapshot}, subject, nil)
		if err != nil {
			return fmt.Errorf("download the %s: %w", subject, err)
		}
		asked := c.spread(all.contents().Raw)
		c.noteSaved(all, asked)
		if all.Snapshot != nil && all.Snapshot.State != api.Collecting {
			c.checkContents(subject, all.Snapshot.State, asked, all.Snapshot.Missing, all, func(group) bool { return true })
		}
	}
	return nil
}
