package index

import (
	"context"

	"github.com/windsnap/windsnap/internal/archive"
	"github.com/windsnap/windsnap/internal/picture"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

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
	return s.archive.Pieces(s.ctx, place.Farm, place.Group, span)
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
