package promise

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// noteLinked counts the snapshots that farms have taken of their own accord among those that the link may carry once.
func (c *checker) noteLinked(ctx context.Context, hq Headquarters) error {
	linked, err := hq.Alerts(ctx, client.AlertSearch{Linked: true})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeBadRequest && c.rec.Engine != "" {
		return nil // That engine takes none.
	} else if err != nil {
		return fmt.Errorf("list the linked snapshots: %w", err)
	}
	for _, a := range linked {
		picture, err := hq.Picture(ctx, a.ID, 0)
		if err != nil {
			return fmt.Errorf("get the linked snapshot %s: %w", a.ID, err)
		}
		for _, part := range picture.Raw {
			for _, turbine := range part.Turbines {
				for _, kind := range part.Kinds {
					g := group{farm: part.Farm, turbine: turbine, kind: kind}
					c.saved[g] = c.saved[g].Add(sample.Span{From: sample.Time(part.After), To: sample.Time(part.Through)})
				}
			}
		}
	}
	return nil
}
