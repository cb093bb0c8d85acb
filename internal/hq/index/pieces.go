package index

import (
	"context"
	"errors"
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// fetchWithin is how long other machines have to supply the pieces of one group that
// this one lacks. A machine that is silent must not hold up a record.
const fetchWithin = 20 * time.Second

// Source gives the archive's pieces to package picture, for as long as ctx lasts.
func Source(ctx context.Context, a *archive.Archive) assemble.Source { return source{ctx, a} }

type source struct {
	ctx     context.Context
	archive *archive.Archive
}

func (s source) Pieces(place assemble.Place, span sample.Span) ([]records.Piece, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	heads, err := s.archive.Heads(place.Farm, place.Group, span)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, fetchWithin)
	defer cancel()
	pieces := make([]records.Piece, 0, len(heads))
	for _, head := range heads {
		head.Piece, err = MarkedPiece(&head)
		if err != nil {
			return nil, err
		}
		switch piece, err := s.archive.Load(ctx, head); {
		case err == nil:
			pieces = append(pieces, piece)
		case errors.Is(err, archive.ErrDamaged), errors.Is(err, context.DeadlineExceeded) && s.ctx.Err() == nil:
			assemble.Void(&head.Piece, assemble.Damaged)
			pieces = append(pieces, head.Piece)
		case !errors.Is(err, archive.ErrDropped):
			return nil, err
		}
	}
	return pieces, nil
}

// MarkedPiece returns a stored piece with its mark, and without its data.
func MarkedPiece(head *archive.Head) (records.Piece, error) {
	summary, err := assemble.DecodeSummary(head.Summary)
	piece := head.Piece
	piece.Mark = summary.Mark
	if len(summary.Gaps) == len(piece.Gaps) { // Of a piece that was stored beside release 0.1.0, only the summary has the turns.
		for i := range piece.Gaps {
			piece.Gaps[i].Said = summary.Gaps[i].Said
		}
	}
	return piece, err
}

func (s source) Summaries(place assemble.Place, span sample.Span) ([]*assemble.Summary, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	heads, err := s.archive.Heads(place.Farm, place.Group, span)
	if err != nil {
		return nil, err
	}
	out := make([]*assemble.Summary, len(heads))
	for i := range heads {
		if out[i], err = assemble.DecodeSummary(heads[i].Summary); err != nil {
			return nil, err
		}
	}
	return out, nil
}
