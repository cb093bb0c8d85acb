package edgetest

import (
	"encoding/binary"
	"math"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// NacelleTemp is a kind of the reference catalogue, with one sensor that is sampled every Period.
const (
	NacelleTemp sample.KindID = 52
	Period                    = 100 * sample.Millisecond
)

// Temps returns the encoded run of a nacelle's temperatures in a span.
func Temps(span sample.Span, value func(at sample.Time) float32) []byte {
	first := span.From/Period + 1
	run := sample.Run{
		Kind: NacelleTemp, Sensors: 1, Count: int(span.To/Period - first + 1), Incarnation: 1,
		Seq: uint64(first), Start: first * Period, Step: Period,
	}
	if run.Count <= 0 {
		return nil
	}
	for row := range run.Count {
		run.Values = binary.LittleEndian.AppendUint32(run.Values, math.Float32bits(value(run.Time(row))))
	}
	return run.Append(nil)
}

// Mild is a temperature that never changes, and raises no alert.
func Mild(sample.Time) float32 { return 20 }

// Batch returns what a gateway sends of a turbine's nacelle for a span, as it arrives now.
func Batch(turbine int, span sample.Span) log.Entry {
	return log.Entry{Turbine: turbine, Form: log.Batch, Arrived: sample.Now(), Span: span, Kinds: sample.KindsOf(NacelleTemp), Data: Temps(span, Mild)}
}

// Times lists the time of each row of some runs.
func Times(runs []byte) (times []sample.Time) {
	for run := range sample.Runs(runs) {
		for row := range run.Count {
			times = append(times, run.Time(row))
		}
	}
	return times
}
