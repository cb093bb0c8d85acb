package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

type peekRequest struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Span  sample.Span
	Seen  uint64
}

// Peek returns a range that has all the known values which Fetch could give of a span. It may have a few others.
// A periodic group's are taken as they lie in the log, so that costs no more than the span is long.
func (s *Stages) Peek(ctx context.Context, g sample.Group, span sample.Span, seen uint64) (stage.Range, error) {
	primary := s.primary(g)
	if primary == "" {
		return stage.Range{}, ErrNotYet
	}
	return s.peek.Call(ctx, primary, peekRequest{Group: g, Span: span, Seen: seen})
}

func (s *Stages) answerPeek(ctx context.Context, request peekRequest) (stage.Range, error) {
	span, c := request.Span, s.channel(request.Group)
	if c == nil || !c.awaitSeen(ctx, request.Seen) {
		return stage.Range{}, ErrNotYet
	}
	survey := stage.NewSurvey(c.shape.Sensors, span.From)
	if c.shape.OnChange {
		return survey.Take(c.read(ctx, span, false).Runs, span.To), nil
	}
	values := stage.NoValues()
	near := sample.Span{From: span.From - series.NudgeRoom, To: span.To}
	series.EachValue(c.entriesIn(ctx, near, span, false).Entries, c.group.Kind,
		func(runs []byte) { values = values.Hull(survey.Take(runs, span.To)) },
		func(value float64, quality sample.Quality) { values = values.With(value, quality) })
	return values, nil
}
