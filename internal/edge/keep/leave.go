package keep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/state"
)

// ErrOnlyCopy follows an edge's name.
var ErrOnlyCopy = errors.New("may have the only copy of some samples")

// Spare checks that the farm would lose nothing with an edge's disk. That holds for the view that it names.
func (k *Keeper) Spare(ctx context.Context, edge string) (*state.Leave, error) {
	if _, err := k.pollToSpare(ctx, edge, tallyRequest{}); err != nil {
		return nil, err // This refusal needs no quorum.
	}
	p, err := k.pollToSpare(ctx, edge, tallyRequest{Pin: true})
	if err != nil {
		return nil, err
	}
	return &state.Leave{Edge: edge, Epoch: p.basis.Epoch}, nil
}

func (k *Keeper) pollToSpare(ctx context.Context, edge string, request tallyRequest) (*poll, error) {
	p, err := k.poll(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := k.record(ctx, p); err != nil {
		return nil, err
	}
	var turbines []int
	var wasUnseen bool
	k.Read(func(s *state.State) { turbines, wasUnseen = s.MayHaveReadApart(edge), s.MayHaveReadUnseen(edge) })
	if wasUnseen {
		return nil, fmt.Errorf("%s %w: since it was last heard, the farm has been without a quorum, and it may have gone on reading turbines; bring it back if you can", edge, ErrOnlyCopy)
	}
	if turbines != nil {
		return nil, fmt.Errorf("%s %w: since it went down, the others have at times had no connection to turbine %d, which it may have gone on reading; bring it back if you can",
			edge, ErrOnlyCopy, turbines[0])
	}
	return p, p.spare(edge)
}

func (p *poll) spare(edge string) error {
	view, d := p.table.View, doubtOf(p.table, p.disks)
	member, down := view.Edges[edge], view.With(state.Down)
	switch {
	case member.Role == "", p.table.Census.Covers(edge, member):
		return nil
	case member.Role == state.Down && (d.uncovered+len(d.begun) >= copies || !p.wasWhole(edge)):
		return fmt.Errorf("%s %w, since it went down before they all had a second disk; bring it back if you can", edge, ErrOnlyCopy)
	case member.Role == state.Down:
		return nil
	case len(down) > 0:
		return fmt.Errorf("%s %w while %s is down; bring that back, or retire it first", edge, ErrOnlyCopy, down[0])
	case len(view.Edges) == 1:
		return fmt.Errorf("%s %w, being the farm's only edge machine; add another first", edge, ErrOnlyCopy)
	case slices.Contains(p.counting, edge), len(p.counting) > 0 && len(d.begun) > 0:
		return fmt.Errorf("%s %w: the farm is still checking and copying those of %s; try again in a few minutes",
			edge, ErrOnlyCopy, strings.Join(p.counting, ", "))
	case len(d.begun) > 0, p.table.Census.Sole != "":
		return fmt.Errorf("the farm has yet to record that the samples of %s have a second disk; try again", edge)
	}
	return nil
}

// wasWhole reports whether all that an edge held is known to have had a second disk at some time.
// Before the first census, that is so only if it never worked alone and no other log has had an entry.
func (p *poll) wasWhole(edge string) bool {
	if p.table.Census.Epoch != 0 {
		return true
	}
	for other := range p.disks {
		if p.table.Since[other] <= p.table.Since[edge] {
			return !p.used
		}
	}
	return false
}
