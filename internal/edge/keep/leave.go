package keep

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/state"
)

// Spare checks that the farm would lose nothing with an edge's disk. That holds for the view that it names.
func (k *Keeper) Spare(ctx context.Context, edge string) (*state.Leave, error) {
	p, err := k.poll(ctx)
	if err != nil {
		return nil, err
	}
	if err := k.record(ctx, p); err != nil {
		return nil, err
	}
	if err := p.spare(edge); err != nil {
		return nil, err
	}
	return &state.Leave{Edge: edge, Epoch: p.basis.Epoch}, nil
}

func (p *poll) spare(edge string) error {
	view, d := p.table.View, doubtOf(p.table, p.disks)
	member, down := view.Edges[edge], view.With(state.Down)
	switch {
	case member.Role == "", p.table.Census.Covers(edge, member):
		return nil
	case member.Role == state.Down && (d.uncovered+len(d.begun) >= copies || p.table.Census.Epoch == 0):
		return fmt.Errorf("%s may have the only copy of some samples, since it went down before they all had a second disk; bring it back if you can", edge)
	case member.Role == state.Down:
		return nil
	case len(down) > 0:
		return fmt.Errorf("%s may have the only copy of some samples while %s is down; bring that back, or retire it first", edge, down[0])
	case len(view.Edges) == 1:
		return fmt.Errorf("%s is the farm's only edge machine, so it has the only copy of its samples; add another first", edge)
	case slices.Contains(p.counting, edge), len(p.counting) > 0 && len(d.begun) > 0:
		return fmt.Errorf("%s may have the only copy of some samples: the farm is still checking and copying those of %s; try again in a few minutes",
			edge, strings.Join(p.counting, ", "))
	case len(d.begun) > 0, p.table.Census.Sole != "":
		return fmt.Errorf("the farm has yet to record that the samples of %s have a second disk; try again", edge)
	}
	return nil
}
