package assemble_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Half of the spacings, or more, are then of two steps.
func TestEachOfManyLossesIsListedByItself(t *testing.T) {
	for name, gone := range map[string][]uint64{"a third": {1, 4, 7, 10, 13}, "two fifths": {1, 3, 6, 8, 11, 13}} {
		l := newLone(t, false)
		var lost sample.Spans
		rows := changed(regular(100*ms, l.Window), -sample.Hour, func(r *row) { r.incarnation = sample.Unnumbered })
		rows = slices.DeleteFunc(rows, func(r row) bool {
			isLost := slices.Contains(gone, r.seq%15) && r.time > l.Window.From+second && r.time < l.Window.To-second
			if isLost {
				lost = lost.Add(sample.Span{From: r.time - 100*ms, To: r.time + 100*ms - 1})
			}
			return isLost
		})
		var listed sample.Spans
		stored := store{}
		for from := l.Window.From; from < l.Window.To; from += 3 * second {
			span := sample.Span{From: from, To: from + 3*second}.Clip(l.Window)
			stored.add(l.place, l.piece(span, slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return !span.Has(r.time) })))
		}
		for _, m := range assembled(t, l.Scope, stored).Missing {
			listed = listed.Add(m.Span)
		}
		if !slices.Equal(listed, lost) {
			t.Errorf("%s: it lists %d spans of %v s, want %d of %v s", name, len(listed), listed.Len().Seconds(), len(lost), lost.Len().Seconds())
		}
	}
}

// A gateway drops what it reads while it waits for each answer, which takes about three steps.
func TestAnUnevenTrickleIsListedOnlyBetweenItsSamples(t *testing.T) {
	l := newLone(t, false)
	rows := withoutNumbers(jittered(regular(300*ms, l.Window), 5*ms))
	piece := l.piece(l.Window, rows)
	for _, isRated := range []bool{false, true} {
		if isRated {
			piece.Gaps = append(piece.Gaps, records.RateNote(l.Window, 100*ms))
		}
		if summary, err := assemble.Summarize(&piece); err != nil || summary.HidesTrickle(100*ms) == isRated {
			t.Errorf("with a rate (%t), its summary has %d stretches (%v)", isRated, len(summary.Lanes[0].Stretches), err)
		}
	}
	var listed sample.Spans
	for _, m := range assembled(t, l.Scope, store{l.place: {piece}}).Missing {
		listed = listed.Add(m.Span)
	}
	isListed := func(at sample.Time) bool { return listed.Meets(sample.Span{From: at - 1, To: at}) }
	for _, r := range rows[:len(rows)-1] {
		if isListed(r.time) || !isListed(r.time+100*ms) {
			t.Fatalf("around the sample at %v, it lists %v", r.time, listed)
		}
	}
}

func TestTricklesWithTheirOwnTimesAreListedOnlyBetweenSamples(t *testing.T) {
	ownTimesTrickle(t, 100*ms)
}

// Each sensor has its own irregular times, and sends every third sample.
func TestTricklesOfManyRowsAreNoSilence(t *testing.T) { ownTimesTrickle(t, 10*ms) }

// Each sensor loses three samples in five, at random. A line for each loss would be ten times the size of the samples.
func TestATrickleOfManyRowsIsNumberedByWhatItLost(t *testing.T) {
	t.Run("at the catalogue's rate", func(t *testing.T) { numberedTrickle(t, 100) })
	t.Run("at that of another import", func(t *testing.T) { numberedTrickle(t, 10) })
}

func numberedTrickle(t *testing.T, hz float64) {
	const period = 10 * ms
	l, rng := newLone(t, false), rand.New(rand.NewPCG(1, 2))
	l.Catalog.Farms[0].Turbines[0].Hz = hz
	sensors := make([][]sample.Point, 6)
	for i := range sensors {
		for at := l.Window.From - second + sample.Time(i)*ms; at < l.Window.To+second; at += period {
			if rng.IntN(5) < 2 {
				sensors[i] = append(sensors[i], sample.Point{Time: at + sample.Time(rng.Int64N(int64(period/10))), Incarnation: sample.Unnumbered})
			}
		}
	}
	stored := packed(rng, l.place, l.Window, sensors)
	for i := range stored[l.place] {
		piece := &stored[l.place][i]
		piece.Gaps = append(piece.Gaps, records.RateNote(piece.Span, period))
	}
	p := assembled(t, l.Scope, stored)
	runs := must.Get(p.Runs(l.place))
	for sensor, sent := range sensors {
		var got []sample.Point
		for r := range sample.Runs(runs) {
			if r.First <= sensor && sensor < r.First+r.Sensors {
				got = r.AppendPoints(got, sensor)
			}
		}
		isOutside := func(x sample.Point) bool { return !l.Window.Has(x.Time) }
		sent, got = slices.DeleteFunc(sent, isOutside), slices.DeleteFunc(got, isOutside)
		if !slices.EqualFunc(got, sent, func(a, b sample.Point) bool { return a.Time == b.Time }) {
			t.Fatalf("sensor %d has %d samples of %d", sensor, len(got), len(sent))
		}
		for i := 1; i < len(got); i++ {
			steps, jump := uint64((got[i].Time-got[i-1].Time+period/2)/period), got[i].Seq-got[i-1].Seq
			if (jump > 1) != (steps > 1) || hz == 100 && jump != steps {
				t.Fatalf("sensor %d goes from number %d to %d in %d steps", sensor, got[i-1].Seq, got[i].Seq, steps)
			}
			isListed := func(m assemble.Missing) bool {
				return m.Key.Sensor-1 <= sensor && sensor < m.Key.Sensor-1+m.Streams && m.Span.Has(got[i-1].Time+period)
			}
			if steps > 1 && !slices.ContainsFunc(p.Missing, isListed) {
				t.Fatalf("sensor %d has a loss after number %d that no span lists", sensor, got[i-1].Seq)
			}
		}
	}
}

func ownTimesTrickle(t *testing.T, period sample.Time) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(1, 2))
	sensors := make([][]sample.Point, 6)
	for i := range sensors {
		for at := l.Window.From - second + sample.Time(rng.Int64N(int64(period))); at < l.Window.To+second; at += 3 * period {
			sensors[i] = append(sensors[i], sample.Point{Time: at + sample.Time(rng.Int64N(int64(period/10))), Incarnation: sample.Unnumbered})
		}
	}
	stored := packed(rng, l.place, l.Window, sensors)
	for i := range stored[l.place] {
		piece := &stored[l.place][i]
		piece.Gaps = append(piece.Gaps, records.RateNote(piece.Span, period))
	}
	for _, m := range assembled(t, l.Scope, stored).Missing {
		isTooManyToList := m.Reason == records.BelowRate && sample.Time(len(sensors))*second/(3*period) > 100
		if m.Step == 0 && !isTooManyToList && slices.ContainsFunc(sensors[m.Key.Sensor-1], func(p sample.Point) bool { return m.Span.Has(p.Time) }) {
			t.Fatalf("it lists %.1f s as missing, and has samples of that time: %s", m.Span.Len().Seconds(), m.Detail)
		}
	}
}

// The sensors keep their rate until the window's last 20 s.
func TestAListedSpanThatHasSamplesSaysSo(t *testing.T) {
	const period = 10 * ms
	l, rng := newLone(t, false), rand.New(rand.NewPCG(1, 2))
	sensors := make([][]sample.Point, 6)
	for i := range sensors {
		for at := l.Window.From - second; at < l.Window.To+second; at += period {
			if at > l.Window.To-20*second {
				at += 2 * period
			}
			sensors[i] = append(sensors[i], sample.Point{Time: at + sample.Time(rng.Int64N(int64(period/10))), Incarnation: sample.Unnumbered})
		}
	}
	stored := packed(rng, l.place, l.Window, sensors)
	for i := range stored[l.place] {
		piece := &stored[l.place][i]
		piece.Gaps = append(piece.Gaps, records.RateNote(piece.Span, period))
	}
	for _, m := range assembled(t, l.Scope, stored).Missing {
		hasSome := m.Step == 0 && slices.ContainsFunc(sensors[m.Key.Sensor-1], func(p sample.Point) bool { return m.Span.Has(p.Time) })
		if hasSome && !strings.Contains(m.Detail, "has all the samples") {
			t.Fatalf("it has samples in %.1f s, and says: %s", m.Span.Len().Seconds(), m.Detail)
		}
	}
}
