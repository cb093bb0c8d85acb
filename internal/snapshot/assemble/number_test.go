package assemble_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// fieldSensors gives six sensors at 10 Hz, each with its own phase and some jitter.
func fieldSensors(rng *rand.Rand, span sample.Span, jitter sample.Time) [][]sample.Point {
	sensors := make([][]sample.Point, 6)
	for i := range sensors {
		for t := span.From - second + sample.Time(rng.Int64N(int64(100*ms))); t < span.To+second; t += 100 * ms {
			late := sample.Time(rng.Int64N(int64(2*jitter + 1)))
			sensors[i] = append(sensors[i], sample.Point{Time: t + late, Value: float64(rng.IntN(90)), Incarnation: sample.Unnumbered})
		}
	}
	return sensors
}

// packed cuts samples into marked pieces at random, with numbers that mean nothing where the source gave none.
func packed(rng *rand.Rand, place assemble.Place, span sample.Span, sensors [][]sample.Point) store {
	s := store{}
	for from := span.From; from < span.To; {
		part := sample.Span{From: from, To: min(span.To, from+1+sample.Time(rng.Int64N(int64([]sample.Time{second, 40 * second}[rng.IntN(2)]))))}
		columns := make([][]sample.Point, len(sensors))
		for i, points := range sensors {
			for _, p := range points {
				if p.Incarnation >= sample.Stepped {
					p.Seq = uint64(len(columns[i]))
				}
				if part.Has(p.Time) {
					columns[i] = append(columns[i], p)
				}
			}
		}
		var runs []sample.Run
		for r := range sample.Runs(new(column.Packer).Append(nil, place.Kind, columns)) {
			runs = append(runs, *r)
		}
		s.add(place, snapshottest.Marked(snapshottest.Piece(place.Group, part, runs...), 1))
		from = part.To
	}
	return s
}

func byTime(a, b sample.Point) int { return cmp.Compare(a.Time, b.Time) }

// jumps lists how many numbers are passed over, wherever some are.
func jumps(points []sample.Point) (skipped []uint64) {
	for i := 1; i < len(points); i++ {
		if step := points[i].Seq - points[i-1].Seq; step != 1 {
			skipped = append(skipped, step-1)
		}
	}
	return skipped
}

func TestUnnumberedSamplesAreCheckedBySpacing(t *testing.T) {
	l := newLone(t, false)
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 2))
		sensors := fieldSensors(rng, l.Window, []sample.Time{0, ms, 10 * ms}[seed%3])
		p := assembled(t, l.Scope, packed(rng, l.place, l.Window, sensors))
		if points := l.points(p, 3); !p.Complete() || len(p.Unnumbered) != 1 || points[0].Seq != 0 || jumps(points) != nil {
			t.Fatalf("seed %d: missing %q, numbers from %d with jumps %v", seed, describe(p.Missing), points[0].Seq, jumps(points))
		}

		at, lost := 50+rng.IntN(500), 1+rng.IntN(3)
		when := sensors[3][at].Time
		sensors[3] = slices.Delete(sensors[3], at, at+lost)
		p = assembled(t, l.Scope, packed(rng, l.place, l.Window, sensors))
		if m := p.Missing; len(m) != 1 || m[0].Key.Sensor != 4 || m[0].Streams != 1 || !m[0].Span.Has(when) {
			t.Fatalf("seed %d: %d were lost, and the record lacks %q", seed, lost, describe(m))
		}
		if got := jumps(l.points(p, 3)); !slices.Equal(got, []uint64{uint64(lost)}) || jumps(l.points(p, 2)) != nil {
			t.Fatalf("seed %d: %d were lost, and the numbers jump by %v", seed, lost, got)
		}
	}
}

func TestUnnumberedSamplesMayComeInAnyRunsAndOrder(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	for i := range rows {
		rows[i].incarnation = sample.Unnumbered
	}
	var runs []sample.Run
	shuffled := store{}
	for i := range rows {
		if i%2 == 0 {
			runs = append(runs, l.runs(rows[i:i+1], 0, 6)...)
		} else {
			runs = slices.Concat(runs, l.runs(rows[i:i+1], 0, 2), l.runs(rows[i:i+1], 2, 4))
		}
		shuffled.add(l.place, l.piece(sample.Span{From: rows[i].time - 100*ms, To: rows[i].time}, rows))
	}
	slices.SortStableFunc(shuffled[l.place], func(a, b records.Piece) int { return cmp.Compare(a.Span.To/(100*ms)%2, b.Span.To/(100*ms)%2) })
	for name, s := range map[string]store{"runs": {l.place: {snapshottest.Piece(l.place.Group, l.Window, runs...)}}, "order": shuffled} {
		if p := assembled(t, l.Scope, s); !p.Complete() || jumps(l.points(p, 2)) != nil {
			t.Errorf("%s: missing %q", name, describe(p.Missing))
		}
	}
}

func TestEverySampleLostBesideAGapIsListed(t *testing.T) {
	l := newLone(t, false)
	outage := rel(0, 5*second)
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 7))
		sent := fieldSensors(rng, l.Window, 10*ms)
		var kept [][]sample.Point
		for _, points := range sent {
			kept = append(kept, slices.DeleteFunc(slices.Clone(points), func(p sample.Point) bool { return outage.Has(p.Time) }))
		}
		gap := rel(30*ms, 4970*ms)
		s := packed(rng, l.place, sample.Span{From: l.Window.From, To: gap.From}, kept)
		s.add(l.place, gapPiece(l, gap, records.SourceSilent, false, 1))
		s.add(l.place, packed(rng, l.place, sample.Span{From: gap.To, To: l.Window.To}, kept)[l.place]...)
		p := assembled(t, l.Scope, s)
		for sensor, points := range sent {
			for _, point := range points {
				lists := func(m assemble.Missing) bool { return m.Covers(p.Streams()[sensor].StreamID) && m.Span.Has(point.Time) }
				if slices.ContainsFunc(p.Missing, lists) != outage.Has(point.Time) {
					t.Fatalf("seed %d: sensor %d at %d ms: the record lacks %q", seed, sensor+1, (point.Time-at)/ms, describe(p.Missing))
				}
			}
		}
	}
}

func TestSamplesThatWereHeldUpAreNoLoss(t *testing.T) {
	l := newLone(t, false)
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 3))
		stalled, bursts := fieldSensors(rng, l.Window, ms), fieldSensors(rng, l.Window, 0)
		for i := range 5 {
			stalled[0][200+i].Time = stalled[0][205].Time - 5 + sample.Time(i)
		}
		for i := range bursts[0] {
			bursts[0][i].Time = bursts[0][i/10*10].Time + sample.Time(i%10)
		}
		for _, sensors := range [][][]sample.Point{stalled, bursts} {
			if p := assembled(t, l.Scope, packed(rng, l.place, l.Window, sensors)); !p.Complete() {
				t.Fatalf("seed %d: missing %q", seed, describe(p.Missing))
			}
		}
	}
}

func TestRestatedValuesKeepTheirNumbers(t *testing.T) {
	l := newLone(t, true)
	change := func(t sample.Time, v float64) sample.Point {
		return sample.Point{Time: at + t, Value: v, Incarnation: sample.Unnumbered}
	}
	changes := []sample.Point{change(-sample.Hour, 1), change(2500*ms, 2), change(2500*ms+1, 3), change(9100*ms, 4)}
	changes[2].Offset = 1 // It was sent with the time of the one before.
	points := slices.Clone(changes)
	for t := at - 40*second; t <= at+40*second; t += second {
		later, _ := slices.BinarySearchFunc(changes, sample.Point{Time: t}, byTime)
		points = append(points, column.Restate(changes[later-1], t))
	}
	slices.SortFunc(points, byTime)
	for seed := range uint64(20) {
		p := assembled(t, l.Scope, packed(rand.New(rand.NewPCG(seed, 4)), l.place, l.Window, slices.Repeat([][]sample.Point{points}, 6)))
		got := l.points(p, 5)
		asSent := func(a, b sample.Point) bool { return a.Value == b.Value && a.Time-a.Offset == b.Time-b.Offset }
		if !p.Complete() || len(p.Clocks) > 0 || jumps(got) != nil || !slices.EqualFunc(got, changes, asSent) {
			t.Fatalf("missing %q, clocks %+v, served %+v", describe(p.Missing), p.Clocks, got)
		}
	}
}

// TestAClockThatStepsBackIsDeclaredOnce has one sensor send 20 s twice, under a rule with a step.
func TestAClockThatStepsBackIsDeclaredOnce(t *testing.T) {
	l := newLone(t, false)
	rule := snapshottest.Rule(t, l.Catalog, 1, "read gearbox bearing temps | rolling mean 10s | alert if above 95 | snapshot only gearbox bearing temps")
	for name, incarnations := range map[string][2]uint32{"field": {sample.Unnumbered, sample.Stepped}, "batch": {1, 2}} {
		alert := *l.Alert
		scope := assemble.NewScope(&alert, rule, l.Catalog)
		rng, span := rand.New(rand.NewPCG(5, 5)), scope.Parts[0].Span
		sensors := fieldSensors(rng, span, 0)
		var points []sample.Point
		for i, p := range sensors[0] {
			p.Incarnation, p.Seq = incarnations[0], uint64(i)
			again := sample.Point{Time: p.Time + 1, Offset: 1, Value: 1, Incarnation: incarnations[1], Seq: uint64(i)}
			if p.Time <= at+10*second || name == "field" {
				points = append(points, p)
			}
			if p.Time > at-10*second && (p.Time <= at+10*second || name == "batch") {
				points = append(points, again)
			}
		}
		sensors[0] = points
		s := packed(rng, l.place, span, sensors)
		alert.Seals = []records.Seal{{Through: scope.Window.To, Rebuilt: true}}
		p := assembled(t, scope, s)
		if m := p.Missing; len(m) != 1 || m[0].Reason != assemble.SourceRestarted || m[0].Span.Len() > 20*second || len(p.Clocks) > 0 {
			t.Fatalf("%s: missing %q, clocks %+v", name, describe(m), p.Clocks)
		}
		sent := slices.DeleteFunc(points, func(p sample.Point) bool { return !span.Has(p.Time) })
		if served := l.points(p, 1); len(served) != len(sent) {
			t.Errorf("%s: %d of %d samples are served", name, len(served), len(sent))
		}
		for _, ranges := range must.Get(p.Consumed(p.Streams()[0].StreamID)) {
			if len(ranges) > 2 {
				t.Fatalf("%s: one output consumed %d ranges", name, len(ranges))
			}
		}
		if checkCauses(t, p) == 0 {
			t.Errorf("%s: nothing was derived", name)
		}
	}
}

func TestAnOffsetNamesItsSensors(t *testing.T) {
	l := newLone(t, false)
	rng := rand.New(rand.NewPCG(6, 6))
	sensors := fieldSensors(rng, l.Window, ms)
	for _, points := range sensors[2:4] {
		for i := range points {
			points[i].Offset = -8 * second
		}
	}
	p := assembled(t, l.Scope, packed(rng, l.place, l.Window, sensors))
	want := []assemble.Sensors{{Kind: l.place.Kind, First: 2, Count: 2}}
	if c := p.Clocks; !p.Complete() || len(c) != 1 || c[0].Offset != -8*second || !slices.Equal(c[0].Sensors, want) {
		t.Errorf("clocks %+v, missing %q", c, describe(p.Missing))
	}
}

// BenchmarkManySmallPieces checks a window that came as a backlog, one sample to a piece.
func BenchmarkManySmallPieces(b *testing.B) {
	l := newLone(b, false)
	s := store{}
	for from := l.Window.From; from < l.Window.To; from += 20 * ms {
		span := sample.Span{From: from, To: min(from+20*ms, l.Window.To)}
		run := sample.Run{Kind: l.place.Kind, Sensors: 6, Count: 1, Incarnation: sample.Unnumbered, Start: span.To, Values: make([]byte, 6*4)}
		s.add(l.place, snapshottest.Piece(l.place.Group, span, run))
	}
	for b.Loop() {
		l.save(s)
	}
}

func TestAMissingSpanTakesOnlyTheNumbersThatWereDueInIt(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	for i := range rows {
		rows[i].incarnation = sample.Unnumbered
	}
	without := func(span sample.Span) store {
		before, after := sample.Span{From: l.Window.From, To: span.From}, sample.Span{From: span.To, To: l.Window.To}
		return store{l.place: {l.piece(before, rows), l.piece(after, rows)}}
	}
	for due, span := range []sample.Span{rel(20*ms, 60*ms), rel(20*ms, 160*ms), rel(20*ms, 260*ms)} {
		p := l.save(without(span))
		points := l.points(p, 2)
		if skipped := int(points[len(points)-1].Seq) + 1 - len(points); p.Complete() || skipped != due {
			t.Errorf("%d samples were due, %d numbers are skipped, and the record lacks %q", due, skipped, describe(p.Missing))
		}
	}

	s, old := without(rel(20*ms, 60*ms)), &assemble.Sheet{}
	must.Get(assemble.LoadTrack(s.source(), l.place, l.Window)).Survey(old, l.Catalog, l.place, l.Window)
	old.ByRate = false
	p := assemble.Open(l.Scope, s.source(), assemble.Findings{Sheets: []*assemble.Sheet{old}})
	if got := jumps(l.points(p, 2)); !slices.Equal(got, []uint64{1}) {
		t.Errorf("a revision that 0.2.0 saved skipped one number, and now skips %v", got)
	}
}
