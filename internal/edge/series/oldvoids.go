package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A carry replaces a change that was moved, and its void too. But a log that has no such carry still gives that change for all later times.

// voidLasts is how far beyond an entry's end a read looks for its void.
const voidLasts = 20 * sample.Second

// OldVoids takes what several logs have of a report-on-change kind from some time on. It returns the voids that they may lack,
// by reading other spans: those of the last few entries that are older than a carry, and of each whose sample would outlast that carry's.
func OldVoids(had []log.Entry, kind sample.KindID, from sample.Time, read func(sample.Span) []log.Entry) (voids []log.Entry) {
	const lastFew = 4
	var carry *log.Entry
	for i := range had {
		if e := &had[i]; e.Flags&log.Carry != 0 && e.Kinds.Has(kind) && e.Span.To <= from && (carry == nil || e.Span.To > carry.Span.To) {
			carry = e
		}
	}
	if carry == nil {
		return nil
	}
	var old, outlasting sample.Spans
	for i := range had {
		if e := &had[i]; e.Flags&(log.Changes|log.Void) == log.Changes && e.Kinds.Has(kind) && e.Span.To < carry.Span.To {
			span := sample.Span{From: e.Span.To - 1, To: e.Span.To + voidLasts}
			if old = old.Add(span); outlasts(e, carry, kind) {
				outlasting = outlasting.Add(span)
			}
		}
	}
	for _, span := range outlasting.Union(old[max(0, len(old)-lastFew):]) {
		voids = append(voids, slices.DeleteFunc(read(span), func(e log.Entry) bool {
			return e.Flags&log.Void == 0 || len(Vacated([]log.Entry{e}, kind)) > 0
		})...)
	}
	return voids
}

// outlasts reports whether an entry or an older carry has a sample that is later than a carry's of its sensor.
func outlasts(e, carry *log.Entry, kind sample.KindID) bool {
	own := latestIn(e, kind)
	if len(own) == 0 {
		return false
	}
	carried := latestIn(carry, kind)
	for sensor, at := range own {
		if at > carried[sensor] {
			return true
		}
	}
	return false
}

// latestIn returns the farm time of each sensor's latest sample in an entry or a carry.
func latestIn(e *log.Entry, kind sample.KindID) map[uint16]sample.Time {
	latest := map[uint16]sample.Time{}
	add := func(r *Reading) {
		if r.IsSample() {
			latest[r.Sensor] = max(latest[r.Sensor], r.Farm())
		}
	}
	if e.Flags&log.Carry == 0 {
		for r := range readingsOf(e, kind) {
			add(r)
		}
		return latest
	}
	for of, section := range e.FieldSections {
		if of == kind {
			for l := range carried(log.SectionBody(section)) {
				add(&l.Reading)
			}
		}
	}
	return latest
}
