package field

import (
	"context"
	"math"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Older data folders have samples that were parked one by one, as Named notices, with a note of where they are. Nothing writes those now.

// unparkAtOnce is the span of arrivals that one read of the logs takes.
const unparkAtOnce = 5 * sample.Second

// Parked is a sample as its protocol has it. Sensor, Bits and Form mean what the protocol likes.
type Parked struct {
	Time    sample.Time // Source time.
	Bits    uint64
	Sensor  uint32
	Form    uint16
	Quality sample.Quality
}

// parkedAt is the note of where a device's parked samples are.
type parkedAt struct {
	Group   sample.Group
	Arrived sample.Spans
}

// Unpark calls add with each of a device's, in order of arrival, and a write that has room for it.
// They stay parked until all have been found, and all those writes are on two disks.
func (w *Write) Unpark(device string, add func(*Write, Parked)) {
	key := w.deviceKey(device + "/parked")
	note := w.in.Sink.Noted(key)
	if note == nil {
		return
	}
	var at parkedAt
	must.Do(records.Unmarshal(note, &at))
	into, isWhole := w, true
	commit := func() {
		if into != w {
			isWhole = into.Start(context.Background())() == nil && isWhole
		}
	}
	for _, rest := range at.Arrived {
		for ; !rest.Empty(); rest.From += unparkAtOnce {
			span := rest.Clip(sample.Span{To: rest.From + unparkAtOnce})
			ctx, cancel := context.WithTimeout(context.Background(), 2*lookPatience)
			entries, ok := w.in.Sink.GatherWhole(ctx, log.Query{Turbine: at.Group.Turbine, Kinds: sample.KindsOf(at.Group.Kind), Span: span})
			cancel()
			isWhole = isWhole && ok
			for _, r := range series.NamedIn(entries, at.Group.Kind, uint32(key)) {
				if into.Len() >= HalfFull {
					commit()
					into = w.Next()
				}
				if span.Has(r.Farm()) {
					add(into, Parked{Time: r.Time, Bits: math.Float64bits(r.Value), Sensor: r.Status, Form: r.Session, Quality: r.Quality})
				}
			}
		}
	}
	if commit(); isWhole {
		w.WhenKept(func() { w.in.Sink.Note(state.Note{Key: key}) })
	}
}
