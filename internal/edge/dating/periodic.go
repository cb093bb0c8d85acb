package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Sample is one that came with a stamp.
type Sample struct {
	Stamp, Arrived sample.Time
	// Offset is read only if the sample is settled. Otherwise it is set.
	Offset sample.Time
	// Unverified says that another offset fits it too. It is read and set as Offset is.
	Unverified bool
	// Says stands for its value and quality. It serves only to tell a resend.
	Says uint64
	// Paced says that the farm was reading its gateway more slowly than that could send.
	Paced bool
	// InOrder says that its gateway is declared to send each sensor's samples oldest first.
	InOrder bool
	// Final says that it is declared never to change or fill in a stretch of them that it has sent.
	Final bool
	// IsBirth says that its gateway stated it as the latest, on connecting.
	IsBirth bool
	// isResent says that it is no second run's if it repeats another, whatever else its message has.
	isResent bool
	// Newest, for a change, is the latest stamp among its source's changes in its message.
	Newest sample.Time
}

func (s *Sample) lag() sample.Time  { return s.Arrived - s.Stamp }
func (s *Sample) farm() sample.Time { return s.Stamp + s.Offset }

// Periodic sets the offsets of a periodic sensor's samples, which are in the order in which they came.
// fresh is what its turbine's sensors show of their messages, and may be nil.
func Periodic(samples []Sample, period sample.Time, fresh Fresh, terms Terms) Course {
	// An admin's word is for what follows it, and what came before says nothing against it.
	admin := records.LastAdminClock(terms.Clocks).At
	terms.Settled = max(terms.Settled, admin)
	settled, step := terms.Settled, usualStep(samples, period)
	terms.period, terms.isStepUnknown = period, step > period*3/2 && isScattered(samples)
	terms.Echoes.markResent(samples)
	originals := resends(samples, step, fresh, terms.Echoes)
	isNew := func(i int) bool {
		_, resent := originals[i]
		return !resent && samples[i].Arrived > admin
	}
	pieces, pieceOf := cut(samples, step, settled, isNew)
	markOverwrites(samples, pieces, pieceOf, isNew)
	for i := 0; i < len(samples) && terms.Dated != 0; i++ {
		if s := &samples[i]; isNew(i) && terms.IsDated(s.Arrived) {
			pieces[pieceOf[i]].leads = min(0, s.Offset)
		}
	}
	course := date(pieces, step, terms)
	for i := range samples {
		if isNew(i) && samples[i].Arrived > settled {
			samples[i].Offset, samples[i].Unverified = pieces[pieceOf[i]].offset, pieces[pieceOf[i]].unverified
		}
	}
	course.unstack(samples, pieces, func(i int) *piece {
		if !isNew(i) {
			return nil
		}
		return &pieces[pieceOf[i]]
	})
	course.dateResends(samples, originals, fresh, settled)
	keepBirthsWithCopies(samples, settled)
	return course
}

// usualStep returns the median step between stamps, since a sensor need not keep to its declared period.
func usualStep(samples []Sample, period sample.Time) sample.Time {
	const least, enough = 4, 256
	if period < sample.Second && areRounded(samples) {
		return sample.Second
	}
	var steps []sample.Time
	for i := 1; i < len(samples); i += len(samples)/enough | 1 {
		if step := samples[i].Stamp - samples[i-1].Stamp; step > 0 {
			steps = append(steps, step)
		}
	}
	if len(steps) < least {
		return max(1, period)
	}
	slices.Sort(steps)
	return min(steps[(len(steps)-1)/2], max(period, slowestStep))
}

// areRounded reports whether all stamps are whole seconds, which many samples share with the one before.
// The few steps between those may be leaps from one of a twin's connections to the other.
func areRounded(samples []Sample) bool {
	shared := 0
	for i, s := range samples {
		if s.Stamp%sample.Second != 0 {
			return false
		}
		if i > 0 && s.Stamp == samples[i-1].Stamp && s.Says != samples[i-1].Says {
			shared++
		}
	}
	return shared > len(samples)/4
}

// isScattered reports whether the stamps go back so often that their steps forward may be jumps too.
func isScattered(samples []Sample) bool {
	back := 0
	for i := 1; i < len(samples); i++ {
		if samples[i].Stamp < samples[i-1].Stamp {
			back++
		}
	}
	return back > len(samples)/16
}

// slowestStep is the longest that a sensor is believed to have, if its declared one is shorter.
const slowestStep = 10 * sample.Second

// cut makes pieces of the samples that pass a test, and says which each is in.
func cut(samples []Sample, step, settled sample.Time, counts func(int) bool) (pieces []piece, pieceOf []int32) {
	pieceOf = make([]int32, len(samples))
	var p *piece
	for i, s := range samples {
		if !counts(i) {
			continue
		}
		if p == nil || s.Arrived != p.arrived || !followsOn(p.last, s.Stamp, step) || s.Stamp-p.last > step*3/2 || p.settled && s.Offset != p.offset {
			pieces = append(pieces, piece{first: s.Stamp, arrived: s.Arrived, settled: s.Arrived <= settled, paced: s.Paced, inOrder: s.InOrder, final: s.Final})
			p = &pieces[len(pieces)-1]
		}
		if p.settled {
			p.offset = s.Offset
		}
		p.last, pieceOf[i] = s.Stamp, int32(len(pieces)-1)
	}
	return pieces, pieceOf
}
