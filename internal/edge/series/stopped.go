package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The feed of a field gateway that is cut off is moved on at every beat. Once its last samples can bear on nothing more, each
// stretch is one hole like the last. It then gives those without a look at its sensors, which cost more than live samples do.

// stoppedIn returns what a group has of a span, if all its sensors have stopped long before.
func (shape Shape) stoppedIn(span sample.Span) Stretch {
	return Stretch{
		Span: span, Holes: []Hole{{Span: span, Reason: records.SourceSilent, Open: true}},
		Silences: []Silence{{Count: shape.Sensors, Spans: sample.Spans{span}}},
	}
}

// noteStopped takes a stretch that the group has just given.
func (f *Feed) noteStopped(given *Stretch) {
	g := &f.group
	isBeyondAll := given.Span.From > f.steady.all.end+g.shape.reach()+NudgeRoom
	if !isBeyondAll || g.shape.OnChange || g.shape.all != "" || len(g.batches) > 0 {
		return
	}
	plain := g.shape.stoppedIn(given.Span)
	if slices.Equal(given.Holes, plain.Holes) && len(given.Silences) == 1 && given.Silences[0].Count == g.shape.Sensors {
		f.stoppedFrom = given.Span.To
	}
}

// hasStoppedBy reports whether stoppedIn holds for all times after one.
func (f *Feed) hasStoppedBy(t sample.Time) bool {
	return f.stoppedFrom != 0 && f.stoppedFrom <= t && f.group.untimely == nil
}
