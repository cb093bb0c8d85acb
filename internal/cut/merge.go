// Package cut is the snapshot protocol's core: which snapshot an alert joins, what
// that snapshot asks of the farm, and when a stage may seal its window. It does no
// I/O and reads no clock.
package cut

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	joinWithin = sample.Second
	maxSpan    = 10 * sample.Second
	// joinFor ends well before a snapshot can be complete. Alerts that come later than
	// that get a new snapshot, which those that come with them may join for joinLateFor.
	joinFor, joinLateFor = 25 * sample.Second, 2 * sample.Second
)

// Snapshot is a snapshot that alerts can still join.
type Snapshot struct {
	ID          string
	First, Last sample.Time // Its members' times.
	Until       sample.Time // When it stops taking members.
}

// Open is the snapshots that alerts can still join.
type Open []Snapshot

// Join returns the snapshot of an alert at t: the one with a member within a second
// of it, if that keeps it within ten seconds, or else a new one.
func (open *Open) Join(now, t sample.Time, newID func() string) string {
	*open = slices.DeleteFunc(*open, func(s Snapshot) bool { return now > s.Until })
	for i := range *open {
		s := &(*open)[i]
		first, last := min(s.First, t), max(s.Last, t)
		if s.First-joinWithin <= t && t <= s.Last+joinWithin && last-first <= maxSpan {
			s.First, s.Last = first, last
			return s.ID
		}
	}
	*open = append(*open, Snapshot{ID: newID(), First: t, Last: t, Until: max(t+joinFor, now+joinLateFor)})
	return (*open)[len(*open)-1].ID
}

// Cut is what one snapshot asks of this farm. It is replaced, never changed.
type Cut struct {
	ID    string
	Rev   uint64 // Differs whenever Wants does.
	Wants []Want
}

// Want is a part that some alerts need.
type Want struct {
	plan.Part
	// Weight is the number of samples in the smallest picture that needs the part.
	// It decides the part's place in the upload queue.
	Weight int64
	Rule   int // That first wanted it; zero for another farm's.
}

// Heavy is the weight from which a picture takes seconds of the link.
const Heavy = 2_000_000

// Weigh estimates the samples in parts.
func Weigh(cat *catalog.Catalog, parts []plan.Part) int64 {
	var samples float64
	for _, p := range parts {
		var rate float64
		for _, kind := range p.Kinds {
			if int(kind) < len(cat.Kinds) {
				rate += float64(cat.Kinds[kind].Count) * cat.Kinds[kind].Hz
			}
		}
		samples += float64(rate * float64(len(p.Turbines)) * p.Span.Len().Seconds())
	}
	return int64(samples)
}

// AddWant adds w to wants, in place. It widens a want of the same streams instead
// if that keeps no picture waiting for long, so that a storm's thousands of windows
// become a few.
func AddWant(wants []Want, w Want) []Want {
	for i := range wants {
		have := &wants[i]
		if !slices.Equal(have.Turbines, w.Turbines) || !slices.Equal(have.Kinds, w.Kinds) {
			continue
		}
		slack := 50 * sample.Millisecond
		if min(have.Weight, w.Weight) >= Heavy {
			slack = 400 * sample.Millisecond
		}
		if hull := have.Span.Hull(w.Span); hull.Len()-w.Span.Len() <= slack {
			have.Span, have.Weight = hull, min(have.Weight, w.Weight)
			return wants
		}
	}
	return append(wants, w)
}
