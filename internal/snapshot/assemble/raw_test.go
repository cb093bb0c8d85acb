package assemble_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

const (
	ms, second = sample.Millisecond, sample.Second
	at         = 1_800_000_000 * second // The alert's time.
)

// rel is a span relative to the alert.
func rel(from, to sample.Time) sample.Span { return sample.Span{From: at + from, To: at + to} }

// store is pieces in the order in which they came.
type store map[assemble.Place][]records.Piece

func (s store) add(place assemble.Place, pieces ...records.Piece) {
	s[place] = append(s[place], pieces...)
}

func (s store) source() assemble.Source {
	return assemble.PieceFunc(func(place assemble.Place, span sample.Span) ([]records.Piece, error) {
		return slices.DeleteFunc(slices.Clone(s[place]), func(p records.Piece) bool { return p.Span.Clip(span).Empty() }), nil
	})
}

func assembled(t testing.TB, scope *assemble.Scope, s store) *assemble.Picture {
	t.Helper()
	p, err := assemble.Assemble(scope, s.source(), func(int) (records.Reason, string) { return assemble.NotArrived, "On its way." })
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range p.Missing {
		if m.Detail == "" {
			t.Errorf("%+v has no words", m)
		}
	}
	return p
}

// describe gives each missing span as "reason first+count from..to", in ms from the alert.
func describe(missing []assemble.Missing) string {
	var out []string
	for _, m := range missing {
		round := func(t sample.Time) sample.Time { return (t+ms/2)/ms - at/ms }
		what := fmt.Sprintf("%d+%d", m.Key.Sensor, m.Streams)
		if m.Step > 0 {
			what = fmt.Sprintf("step%d/t%d", m.Step, m.Key.Turbine)
		}
		out = append(out, fmt.Sprintf("%s %s %d..%d", m.Reason, what, round(m.Span.From), round(m.Span.To)))
	}
	slices.Sort(out)
	return strings.Join(out, "; ")
}

// lone is an alert that saves one group: six sensors declared at 10 Hz.
type lone struct {
	*assemble.Scope
	place assemble.Place
}

func newLone(t testing.TB, onChange bool) lone {
	cat := catalog.Reference(1, 1)
	kind := snapshottest.Kind(cat, "gearbox bearing temp")
	rule := snapshottest.Rule(t, cat, 1, "read gearbox bearing temps | alert if above 95 | snapshot only gearbox bearing temps")
	cat.Kinds[kind].OnChange = onChange
	alert := &records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: kind, Sensor: 1}, Time: at}
	return lone{assemble.NewScope(alert, rule, cat), assemble.Place{Farm: 1, Group: sample.Group{Turbine: 1, Kind: kind}}}
}

// row is one sample of all of a group's sensors.
type row struct {
	time, offset sample.Time
	seq          uint64
	incarnation  uint32
	quality      sample.Quality
}

func regular(step sample.Time, span sample.Span) []row {
	var rows []row
	for n := (span.From-at+sample.Hour*100)/step + 1; at-sample.Hour*100+n*step <= span.To; n++ {
		rows = append(rows, row{time: at - sample.Hour*100 + n*step, seq: uint64(n)})
	}
	return rows
}

// runs packs rows for some sensors, joining those that continue one another.
func (l lone) runs(rows []row, first, sensors int) []sample.Run {
	var b sample.Builder
	for _, r := range rows {
		run := sample.Run{Kind: l.place.Kind, First: first, Sensors: sensors, Count: 1, Incarnation: r.incarnation, Seq: r.seq, Start: r.time, Offset: r.offset}
		for range sensors {
			run.Values = binary.LittleEndian.AppendUint32(run.Values, uint32(r.seq))
			if r.quality != 0 {
				run.Quality = append(run.Quality, byte(r.quality))
			}
		}
		b.Add(&run)
	}
	var out []sample.Run
	for r := range sample.Runs(b.Bytes()) {
		out = append(out, *r)
	}
	return out
}

func (l lone) piece(span sample.Span, rows []row) records.Piece {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return !span.Has(r.time) })
	return snapshottest.Piece(l.place.Group, span, l.runs(rows, 0, 6)...)
}

// chopped cuts a span into pieces at random, some of them tiny, and shuffles them.
func (l lone) chopped(rng *rand.Rand, span sample.Span, rows []row) store {
	s := store{}
	for from := span.From; from < span.To; {
		to := min(span.To, from+1+sample.Time(rng.Int64N(int64([]sample.Time{150 * ms, 2 * second, 40 * second}[rng.IntN(3)]))))
		s.add(l.place, l.piece(sample.Span{From: from, To: to}, rows))
		from = to
	}
	pieces := s[l.place]
	rng.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	return s
}

func without(rows []row, span sample.Span) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return span.Has(r.time) })
}

func changed(rows []row, after sample.Time, change func(*row)) []row {
	rows = slices.Clone(rows)
	for i := range rows {
		if rows[i].time > at+after {
			change(&rows[i])
		}
	}
	return rows
}

func renumbered(rows []row) []row {
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].seq = uint64(i)
	}
	return rows
}

func jittered(rows []row, by sample.Time) []row {
	rng := rand.New(rand.NewPCG(1, 2))
	return changed(rows, -sample.Hour, func(r *row) { r.time += sample.Time(rng.Int64N(int64(2*by))) - by })
}

// TestFlaws gives each story's rows in many choppings, with and without data beyond
// the window. The verdict must not depend on either.
func TestFlaws(t *testing.T) {
	wide := rel(-40*second, 40*second)
	ten := regular(100*ms, wide)
	var thirty []row
	for n := range sample.Time(80 * 30) {
		thirty = append(thirty, row{time: wide.From + n*second/30, seq: uint64(n)})
	}
	for name, story := range map[string]struct {
		rows []row
		want string
		// loose is for stories in which the data beyond the window names the reason.
		loose bool
	}{
		"whole":                      {rows: ten},
		"slower than declared":       {rows: regular(second, wide)},
		"faster than declared":       {rows: regular(10*ms, wide)},
		"a rate that rounds":         {rows: thirty},
		"a change of rate":           {rows: renumbered(append(regular(100*ms, rel(-40*second, 0)), regular(20*ms, rel(0, 40*second))...))},
		"a change to a slower rate":  {rows: renumbered(append(regular(20*ms, rel(-40*second, 0)), regular(100*ms, rel(0, 40*second))...))},
		"slight jitter":              {rows: jittered(ten, 2*ms)},
		"heavy jitter":               {rows: jittered(ten, 45*ms)},
		"a corrected clock":          {rows: changed(ten, 0, func(r *row) { r.time, r.offset = r.time+2*second, 2*second })},
		"lost just before":           {rows: without(ten, rel(-31*second, -30001*ms))},
		"lost just after":            {rows: without(ten, rel(30*second, 31*second))},
		"restarted just after":       {rows: changed(ten, 30*second, func(r *row) { r.incarnation++ })},
		"restarted just before":      {rows: changed(ten, -30001*ms, func(r *row) { r.incarnation++ })},
		"the first sample lost":      {rows: without(ten, rel(-30001*ms, -30*second)), want: " 1+6 -30000..-29900", loose: true},
		"the last sample lost":       {rows: without(ten, rel(29999*ms, 30*second)), want: " 1+6 29900..30000", loose: true},
		"one sample lost":            {rows: without(ten, rel(-1, 0)), want: "sequence_gap 1+6 -100..100"},
		"one lost and renumbered":    {rows: renumbered(without(ten, rel(-1, 0))), want: "source_silent 1+6 -100..100"},
		"a number skipped":           {rows: changed(ten, 0, func(r *row) { r.seq++ }), want: "sequence_gap 1+6 0..100"},
		"a number repeated":          {rows: changed(ten, 0, func(r *row) { r.seq-- }), want: "sequence_gap 1+6 0..100"},
		"a restart":                  {rows: changed(ten, 0, func(r *row) { r.incarnation++ }), want: "source_restarted 1+6 0..100"},
		"silent in the middle":       {rows: renumbered(without(ten, rel(0, 5*second))), want: "source_silent 1+6 0..5100"},
		"silent at the start":        {rows: without(ten, rel(-sample.Hour, -20*second)), want: "source_silent 1+6 -30000..-19900"},
		"silent at the end":          {rows: without(ten, rel(0, sample.Hour)), want: "source_silent 1+6 0..30000"},
		"absent":                     {want: "source_silent 1+6 -30000..30000"},
		"only two samples":           {rows: []row{{time: at - 29950*ms}, {time: at + 29950*ms, seq: 1}}, want: "source_silent 1+6 -29950..29950"},
		"jitter, and one lost":       {rows: without(jittered(ten, ms/3), rel(-50*ms, 50*ms)), want: "sequence_gap 1+6 -100..100"},
		"jitter, and silent at last": {rows: without(jittered(ten, ms/3), rel(29050*ms, sample.Hour)), want: "source_silent 1+6 29000..30000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLone(t, false)
			for seed := range uint64(12) {
				span := []sample.Span{l.Window, wide}[seed%2]
				p := assembled(t, l.Scope, l.chopped(rand.New(rand.NewPCG(seed, 0)), span, story.rows))
				got := describe(p.Missing)
				if story.loose && len(p.Missing) == 1 {
					got = strings.TrimPrefix(got, string(p.Missing[0].Reason))
				}
				if got != story.want {
					t.Fatalf("seed %d: missing %q, want %q", seed, got, story.want)
				}
				points, err := p.Reader().Points(nil, p.Streams()[5].StreamID)
				want := slices.DeleteFunc(slices.Clone(story.rows), func(r row) bool { return !l.Window.Has(r.time) })
				if err != nil || !slices.EqualFunc(points, want, func(p sample.Point, r row) bool { return p.Time == r.time && p.Seq == r.seq }) {
					t.Fatalf("seed %d: read %d samples (%v), want the %d that were sent", seed, len(points), err, len(want))
				}
			}
		})
	}
}

func TestATrickleIsNoChangeOfRate(t *testing.T) {
	l := newLone(t, false)
	wide := rel(-40*second, 40*second)
	for name, story := range map[string]struct {
		step, jitter sample.Time
		slow         sample.Span
		lacks        bool
	}{
		"three steps":     {2100 * ms, 0, rel(0, 8*second), true},
		"to the end":      {second, 0, rel(0, wide.To-at), true},
		"most samples":    {500 * ms, 0, rel(-28*second, wide.To-at), true},
		"with jitter":     {500 * ms, 5 * ms, rel(-28*second, wide.To-at), true},
		"steadily slower": {second, 0, wide, true},
		"slower, jitter":  {second, 5 * ms, wide, true},
		"none":            {100 * ms, 5 * ms, wide, false},
	} {
		rows := slices.DeleteFunc(regular(100*ms, wide), func(r row) bool { return story.slow.Has(r.time) && (r.time-at)%story.step != 0 })
		if story.jitter > 0 {
			rows = jittered(rows, story.jitter)
		}
		rows = changed(renumbered(rows), -sample.Hour, func(r *row) { r.incarnation = sample.Unnumbered })
		for seed := range uint64(6) {
			p := assembled(t, l.Scope, l.chopped(rand.New(rand.NewPCG(seed, 0)), l.Window, rows))
			for _, lost := range []sample.Time{2300 * ms, 4700 * ms} {
				listed := slices.ContainsFunc(p.Missing, func(m assemble.Missing) bool { return m.Span.Has(at + lost) })
				if listed != story.lacks {
					t.Errorf("%s, seed %d: missing %q", name, seed, describe(p.Missing))
				}
			}
		}
	}
}

func TestABacklogThatIsHalfMovedIsNotWhole(t *testing.T) {
	l := newLone(t, false)
	for later, want := range map[sample.Time]string{-5 * second: "source_restarted 1+6 0..100", 0: ""} {
		rows := changed(regular(100*ms, l.Window), -sample.Hour, func(r *row) { r.incarnation, r.offset = sample.Unnumbered, -8*second })
		rows = changed(rows, 0, func(r *row) { r.offset = later })
		p := assembled(t, l.Scope, l.chopped(rand.New(rand.NewPCG(1, 0)), l.Window, rows))
		if got := describe(p.Missing); got != want {
			t.Errorf("missing %q, want %q", got, want)
		}
	}
}

func TestEverySingleLossIsCaught(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	for i, lost := range rows {
		// One piece ends just before the loss, at it, or at the next sample.
		cut, left := min(max(lost.time+sample.Time(i%3-1)*100*ms, l.Window.From+1), l.Window.To-1), slices.Delete(slices.Clone(rows), i, i+1)
		p := assembled(t, l.Scope, store{l.place: {
			l.piece(sample.Span{From: cut, To: l.Window.To}, left), l.piece(sample.Span{From: l.Window.From, To: cut}, left),
		}})
		if len(p.Missing) != 1 || !p.Missing[0].Span.Has(lost.time) || p.Missing[0].Span.Len() >= 200*ms {
			t.Fatalf("sample %d lost: missing %q", i, describe(p.Missing))
		}
	}
}

func TestOnlyTheFlawedSensorsAreListed(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	early, late := without(rows, rel(0, sample.Hour)), without(rows, rel(-sample.Hour, 0))
	s := store{}
	s.add(l.place,
		snapshottest.Piece(l.place.Group, rel(0, 30*second), slices.Concat(l.runs(late, 0, 1), l.runs(late, 3, 2))...),
		snapshottest.Piece(l.place.Group, sample.Span{From: l.Window.From, To: at}, l.runs(early, 0, 5)...))
	p := assembled(t, l.Scope, s)
	if got, want := describe(p.Missing), "source_silent 2+2 0..30000; source_silent 6+1 -30000..30000"; got != want {
		t.Errorf("missing %q, want %q", got, want)
	}
	if got := p.Progress(); got.Streams != 6 || got.Whole != 3 || got.Share < 0.66 || got.Share > 0.67 {
		t.Errorf("progress %+v", got)
	}
}

func TestGapsAndOverlaps(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	before, middle, after := sample.Span{From: l.Window.From, To: at}, rel(0, 10*second), rel(10*second, 30*second)
	gap := func(span sample.Span, reason records.Reason, open bool) records.Piece {
		return records.Piece{Group: l.place.Group, Span: span, Gaps: []records.Gap{{Span: span, Reason: reason, Open: open}}}
	}
	damaged := l.piece(middle, rows)
	damaged.Data = damaged.Data[:len(damaged.Data)/2]
	for name, story := range map[string]struct {
		pieces []records.Piece
		want   string
	}{
		"not sent":               {nil, "not_arrived 1+6 0..10000"},
		"a gap":                  {[]records.Piece{gap(middle, records.HoldFull, false)}, "hold_full 1+6 0..10000"},
		"a gap in two pieces":    {[]records.Piece{gap(rel(0, second), records.HoldFull, false), gap(rel(second, 10*second), records.HoldFull, false)}, "hold_full 1+6 0..10000"},
		"a gap filled in part":   {[]records.Piece{gap(middle, records.CopiesLost, true), l.piece(rel(0, 4*second), rows)}, "copies_lost 1+6 4000..10000"},
		"a gap after samples":    {[]records.Piece{l.piece(middle, rows), gap(middle, records.CopiesLost, false)}, ""},
		"an open gap overtaken":  {[]records.Piece{gap(middle, records.DiskFailed, false), gap(middle, records.CopiesLost, true)}, "disk_failed 1+6 0..10000"},
		"a resend":               {[]records.Piece{l.piece(middle, rows), l.piece(middle, rows)}, ""},
		"overlapping resends":    {[]records.Piece{l.piece(rel(-5*second, 6*second), rows), l.piece(rel(3*second, 15*second), rows)}, ""},
		"the first word counts":  {[]records.Piece{l.piece(middle, without(rows, rel(second, 1100*ms))), l.piece(rel(0, 11*second), rows)}, "sequence_gap 1+6 1000..1200"},
		"a piece that is broken": {[]records.Piece{damaged}, "unreadable 1+6 0..10000"},
	} {
		t.Run(name, func(t *testing.T) {
			s := store{}
			s.add(l.place, l.piece(before, rows))
			for _, piece := range story.pieces {
				_, _ = assemble.Summarize(&piece) // As headquarters does before it stores one.
				s.add(l.place, piece)
			}
			s.add(l.place, l.piece(after, rows))
			p := assembled(t, l.Scope, s)
			if got := describe(p.Missing); got != story.want {
				t.Fatalf("missing %q, want %q", got, story.want)
			}
			// What a picture lists and what it serves agree, even after the rest has come.
			s.add(l.place, l.piece(l.Window, rows))
			want := rows
			for _, m := range p.Missing {
				want = without(want, m.Span)
			}
			points, err := p.Reader().Points(nil, p.Streams()[0].StreamID)
			if err != nil || !slices.EqualFunc(points, want, func(p sample.Point, r row) bool { return p.Seq == r.seq }) {
				t.Errorf("read %d samples (%v), want %d", len(points), err, len(want))
			}
		})
	}
}

func TestReportOnChange(t *testing.T) {
	// The sensor changes at these times, and is restated every second in between.
	story := func(changes ...sample.Time) []row {
		var rows []row
		last := row{time: at - sample.Hour, seq: 7}
		for now := at - 40*second + 300*ms; now < at+40*second; now += second {
			if slices.Contains(changes, now-at-300*ms) {
				last = row{time: now, seq: last.seq + 1}
				rows = append(rows, last)
			} else {
				rows = append(rows, row{time: now, offset: now - last.time, seq: last.seq, quality: sample.Restated})
			}
		}
		return rows
	}
	l := newLone(t, true)
	for name, c := range map[string]struct {
		rows       []row
		missing    string
		shownTimes []sample.Time
	}{
		"no change":          {story(), "", []sample.Time{-sample.Hour}},
		"two changes":        {story(0, 5*second), "", []sample.Time{-sample.Hour, 300 * ms, 5300 * ms}},
		"a change lost":      {without(story(0), rel(0, second)), "sequence_gap 1+6 -700..1300", nil},
		"no value in force":  {without(story(0), rel(-sample.Hour, 0)), "source_silent 1+6 -30000..300", []sample.Time{300 * ms}},
		"no more restating":  {without(story(), rel(-20*second, sample.Hour)), "source_silent 1+6 -20700..30000", []sample.Time{-sample.Hour}},
		"a short pause":      {without(story(), rel(0, 4*second)), "", []sample.Time{-sample.Hour}},
		"a long pause":       {without(story(), rel(0, 10*second)), "source_silent 1+6 -700..10300", []sample.Time{-sample.Hour}},
		"never a value":      {nil, "source_silent 1+6 -30000..30000", nil},
		"a value long since": {without(story(), rel(-35*second, sample.Hour)), "source_silent 1+6 -30000..30000", nil},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				p := assembled(t, l.Scope, l.chopped(rand.New(rand.NewPCG(seed, 2)), rel(-40*second, 40*second), c.rows))
				if got := describe(p.Missing); got != c.missing || len(p.Clocks) > 0 {
					t.Fatalf("missing %q, want %q; clocks %v", got, c.missing, p.Clocks)
				}
				points, _ := p.Reader().Points(nil, p.Streams()[0].StreamID)
				if c.shownTimes != nil && !slices.EqualFunc(points, c.shownTimes, func(p sample.Point, t sample.Time) bool {
					return p.Time == at+t && p.Offset == 0 && (p.Quality == sample.Restated) == (t < -30*second)
				}) {
					t.Fatalf("shown %+v, want times %v", points, c.shownTimes)
				}
			}
		})
	}
}

func TestClockOffsetsAreShown(t *testing.T) {
	l := newLone(t, false)
	s := store{}
	s.add(l.place, l.piece(l.Window, changed(regular(100*ms, l.Window), 0, func(r *row) { r.offset = 3 * sample.Hour })))
	p := assembled(t, l.Scope, s)
	want := []assemble.Clock{{Farm: 1, Turbine: 1, Offset: 3 * sample.Hour, Span: rel(100*ms-1, 30*second), Sensors: []assemble.Sensors{{Kind: l.place.Kind, Count: 6}}}}
	if !p.Complete() || !reflect.DeepEqual(p.Clocks, want) {
		t.Errorf("clocks %+v, missing %q", p.Clocks, describe(p.Missing))
	}
}

func TestTheLastMillisecondOfASlewIsShown(t *testing.T) {
	l := newLone(t, false)
	rows := regular(100*ms, l.Window)
	for i := range rows {
		rows[i].offset = 126
	}
	rows[0].offset = ms + 125
	s := store{}
	s.add(l.place, l.piece(l.Window, rows))
	if p := assembled(t, l.Scope, s); len(p.Clocks) != 1 || p.Clocks[0].Offset != ms+125 {
		t.Errorf("clocks %+v, want the first sample's", p.Clocks)
	}
}

// FuzzPiece checks that no runs that a farm could send crash checking or reading.
func FuzzPiece(f *testing.F) {
	l := newLone(f, false)
	for _, rows := range [][]row{regular(10*second, l.Window), jittered(regular(3*second, l.Window), second)} {
		var data []byte
		for _, r := range l.runs(rows, 0, 6) {
			data = r.Append(data)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var runs []sample.Run
		for r := (sample.Run{}); ; {
			n, err := r.Parse(data)
			if err != nil {
				break
			}
			r.Kind = l.place.Kind
			runs, data = append(runs, r), data[n:]
		}
		piece := snapshottest.Piece(l.place.Group, l.Window, runs...)
		_, _ = assemble.Summarize(&piece)
		p := assembled(t, l.Scope, store{l.place: {piece}})
		for _, stream := range p.Streams() {
			points, err := p.Reader().Points(nil, stream.StreamID)
			if err != nil {
				t.Fatal(err)
			}
			for i := 1; p.Complete() && i < len(points); i++ {
				if points[i].Seq != points[i-1].Seq+1 || points[i].Incarnation != points[i-1].Incarnation {
					t.Fatalf("complete, with %+v after %+v", points[i], points[i-1])
				}
			}
		}
	})
}
