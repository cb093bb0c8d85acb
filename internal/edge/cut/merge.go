// Package cut says which snapshot an alert joins, and what that snapshot asks of the farm.
// It does no I/O and reads no clock.
package cut

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// The ledger replays its log through Join, so a change to these rules changes ids that were given.
const (
	joinWithin = sample.Second
	// A snapshot that spans usualSpan ends at the next pause, or else at maxSpan.
	usualSpan, maxSpan = 10 * sample.Second, 20 * sample.Second
	// pause is twice a storm's length, so all of a storm is nearer to the same side of it.
	pause = 600 * sample.Millisecond
	// joinFor, from a member's time, ends well before the snapshot can be complete.
	joinFor = 25 * sample.Second
	// joinLateFor, from a member's arrival, lets all of a restarted farm's gateways replay.
	joinLateFor = 20 * sample.Second
	// joinUnshippedFor is how much longer a snapshot takes members while its cut is open.
	joinUnshippedFor = 3 * sample.Minute
)

// Snapshot is a snapshot that alerts can still join.
type Snapshot struct {
	ID          string
	First, Last sample.Time // Its members' times.
	Until       sample.Time // When it stops taking members, if its cut has ended.
}

// distance returns how far t lies outside the members' times, or sample.Forever if it can't join them.
func (s *Snapshot) distance(t sample.Time) sample.Time {
	distance, span := max(s.First-t, t-s.Last, 0), max(s.Last, t)-min(s.First, t)
	if distance <= joinWithin && span <= usualSpan || distance <= pause && span <= maxSpan {
		return distance
	}
	return sample.Forever
}

// Open is the snapshots that alerts can still join.
type Open []Snapshot

// Join returns the snapshot of an alert at t: the nearest that it can join, or else a new one.
// After a failover alerts come in any order, so there may be one on either side.
func (open *Open) Join(now, t sample.Time, cuts map[string]*Cut, newID func() string) string {
	*open = slices.DeleteFunc(*open, func(s Snapshot) bool {
		return now > s.Until && (cuts[s.ID] == nil || now > s.Until+joinUnshippedFor)
	})
	var s *Snapshot
	least := sample.Forever
	for i := range *open {
		if distance := (*open)[i].distance(t); distance < least {
			s, least = &(*open)[i], distance
		}
	}
	if s == nil {
		*open = append(*open, Snapshot{ID: newID(), First: t, Last: t})
		s = &(*open)[len(*open)-1]
	}
	s.First, s.Last, s.Until = min(s.First, t), max(s.Last, t), max(s.Until, t+joinFor, now+joinLateFor)
	return s.ID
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
	// Cause says that alerts were raised from it.
	Cause bool `cbor:",omitempty"`
	// ByHand says that a person asked for it, so that it gives way to all that alerts want.
	ByHand bool `cbor:",omitempty"`
	// Edition, if set, is the ledger index at which late samples made the part wanted again.
	// With Replaces, even what headquarters has of it is out of date.
	Edition  uint64 `cbor:",omitempty"`
	Replaces bool   `cbor:",omitempty"`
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

// HeavySlack is how much longer than its windows a heavy want may be.
const HeavySlack = 400 * sample.Millisecond

// AddWant adds w to wants, in place. It widens a want of the same streams instead
// if that keeps no picture waiting for long, so that a storm's thousands of windows
// become a few.
func AddWant(wants []Want, w Want) []Want {
	// Like alerts come together, and looking further back would make a flood's cost grow with its square.
	const nearby = 512
	for i := len(wants) - 1; i >= max(0, len(wants)-nearby); i-- {
		have := &wants[i]
		alike := have.Cause == w.Cause && have.Edition == w.Edition && have.Replaces == w.Replaces && have.Exact == w.Exact
		if !alike || !slices.Equal(have.Turbines, w.Turbines) || !slices.Equal(have.Kinds, w.Kinds) {
			continue
		}
		slack := 50 * sample.Millisecond
		if min(have.Weight, w.Weight) >= Heavy {
			slack = HeavySlack
		}
		if hull := have.Span.Hull(w.Span); hull.Len()-w.Span.Len() <= slack {
			have.Span, have.Weight = hull, min(have.Weight, w.Weight)
			return wants
		}
	}
	return append(wants, w)
}
