package index

import (
	"context"
	"errors"
	"time"

	"github.com/windsnap/windsnap/internal/archive"
	"github.com/windsnap/windsnap/internal/picture"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

// fetchWithin is how long other machines have to supply the pieces of one group that
// this one lacks. A machine that is silent must not hold up a record.
const fetchWithin = 20 * time.Second

// Source gives the archive's pieces to package picture, for as long as ctx lasts.
func Source(ctx context.Context, a *archive.Archive) picture.Source { return source{ctx, a} }

type source struct {
	ctx     context.Context
	archive *archive.Archive
}

func (s source) Pieces(place picture.Place, span sample.Span) ([]report.Piece, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	heads, err := s.archive.Heads(place.Farm, place.Group, span)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, fetchWithin)
	defer cancel()
	pieces := make([]report.Piece, 0, len(heads))
	for _, head := range heads {
		switch piece, err := s.archive.Load(ctx, head); {
		case err == nil:
			pieces = append(pieces, piece)
		case errors.Is(err, archive.ErrDamaged), errors.Is(err, context.DeadlineExceeded) && s.ctx.Err() == nil:
			gap := report.Gap{Span: head.Span, Reason: picture.Damaged, Open: true}
			pieces = append(pieces, report.Piece{Group: head.Group, Span: head.Span, Gaps: []report.Gap{gap}})
		case !errors.Is(err, archive.ErrDropped):
			return nil, err
		}
	}
	return pieces, nil
}

func (s source) Summaries(place picture.Place, span sample.Span) ([]*picture.Summary, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	heads, err := s.archive.Heads(place.Farm, place.Group, span)
	if err != nil {
		return nil, err
	}
	out := make([]*picture.Summary, len(heads))
	for i := range heads {
		out[i] = &picture.Summary{}
		if err := report.Unmarshal(heads[i].Summary, out[i]); err != nil {
			return nil, err
		}
	}
	return out, nil
}
