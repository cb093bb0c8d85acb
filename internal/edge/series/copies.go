package series

import (
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A resent message with no times gets a second time if its first copy is out of reach. Once that is found, a void takes back
// the samples with the second.

// copyAt is the id that such a void names. No entry has it.
func copyAt(t sample.Time) log.ID { return log.ID{Taker: uint64(t), Number: 1 << 52} }

// isVoided takes a sample.
func (g *group) isVoided(l *logged) bool {
	return g.voided != nil && (g.voided[l.entry] || l.isUntimed() && g.voided[copyAt(l.Time)])
}

// DropCopies returns the entries that do so for one kind. It takes its entries, and the first time for each second one.
func DropCopies(entries []log.Entry, turbine int, shape Shape, firsts map[sample.Time]sample.Time, now sample.Time) []log.Entry {
	all, done := distinct(entries, shape.Kind, func(*log.Entry) bool { return true }), map[log.ID]bool{}
	for _, e := range all {
		for r := range voidsOf(e, shape.Kind) {
			done[r.voids()] = true
		}
	}
	again := log.Entry{Turbine: turbine, Form: log.Field, Arrived: now, Kinds: sample.KindsOf(shape.Kind), Paced: true}
	void := again
	var samples, voids []Reading
	for _, e := range all {
		for r := range readingsOf(e, shape.Kind) {
			first, isCopy := firsts[r.Time]
			if !isCopy || r.Mode != Untimed || done[copyAt(r.Time)] {
				continue
			}
			moved := *r
			if moved.Time, moved.Mode = first, Again; shape.OnChange {
				moved.Traits |= lastvalue.Replayed
			}
			samples, voids = append(samples, moved), append(voids, voidOf(copyAt(r.Time)))
			again.Span = again.Span.Hull(sample.Span{From: moved.Farm() - 1, To: moved.Farm()})
			void.Span = void.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm() + NudgeRoom})
		}
	}
	if samples == nil {
		return nil
	}
	void.Flags, void.Data = log.Void, log.AppendSection(nil, shape.Kind, AppendReadings(nil, voids))
	if !shape.OnChange {
		return []log.Entry{void}
	}
	// A carry may have the second copy in place of the first, so the void must outlast it, and the value must not go with it.
	void.Flags, void.Span.To = log.Void|log.Changes, max(void.Span.To, now+2*mostAhead)
	again.Flags, again.Data = log.Changes, log.AppendSection(nil, shape.Kind, AppendReadings(nil, samples))
	return []log.Entry{again, void}
}
