package events

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	start = 3_000_000 * 10 * sample.Minute
	beat  = 100 * sample.Millisecond
	hold  = 3 * sample.Second
)

type point struct {
	at    sample.Time
	value float64
	sight Sight
}

// drawPoints has calm times, chatter among few or many values, bad samples and pauses.
func drawPoints(rng *rand.Rand, length sample.Time) (points []point) {
	value, odds, values, bad := 0.0, 1, 2, 0.0
	for at := start; at < start+length; at += beat {
		if rng.IntN(300) == 0 || at == start {
			odds, values, bad = 1<<rng.IntN(11), 2<<rng.IntN(8), float64(rng.IntN(4)/3)*rng.Float64()
		}
		if rng.IntN(500) == 0 {
			at += beat * sample.Time(rng.IntN(80))
		}
		if rng.IntN(odds) == 0 {
			value = []float64{1, 1, 1, -62003, 0.1, 1 << 60}[values%6] * float64(rng.IntN(values))
		}
		points = append(points, point{at, value, map[bool]Sight{true: Bad}[rng.Float64() < bad]})
	}
	return points
}

// logOf makes one as a tally does, a minute at a time, and takes it through its encoding.
func logOf(points []point) (out Log) {
	all := NewLog(hold, 1)
	for len(points) > 0 {
		one := NewLog(hold, 1)
		for minute := points[0].at / sample.Minute; len(points) > 0 && points[0].at/sample.Minute == minute; points = points[1:] {
			one.Note(0, points[0].at, points[0].value, points[0].sight)
		}
		all.Extend(&one)
	}
	out.Decode(all.Append(nil))
	return out
}

type heard struct {
	changes []Change
	gaps    []Gap
}

func (h *heard) Change(c Change) { h.changes = append(h.changes, c) }
func (h *heard) Gap(g Gap)       { h.gaps = append(h.gaps, g) }

func follow(logs ...Log) (h heard) {
	var f Follower
	for _, l := range logs {
		for _, s := range l.Tracks[0] {
			f.Take(&s, l.Hold, &h)
		}
	}
	f.End(&h)
	return h
}

func changesOf(points []point) (changes []Change) {
	var last *point
	for i := range points {
		if p := &points[i]; p.sight == Good {
			if last != nil && p.value != last.value {
				changes = append(changes, Change{Time: p.at, Value: p.value, Was: last.value})
			}
			last = p
		}
	}
	return changes
}

func TestEachChangeIsListedOrCountedAndEachGapIsTrue(t *testing.T) {
	for seed := range uint64(60) {
		points := drawPoints(rand.New(rand.NewPCG(seed, 0)), 20*sample.Minute)
		cut := slices.IndexFunc(points, func(p point) bool { return p.at >= start+10*sample.Minute })
		first := logOf(points[:cut])
		got, due := follow(first, logOf(points[cut:])), changesOf(points)
		if n := first.Stays(); n > 10*(mostStays+45) {
			t.Errorf("seed %d: ten minutes have %d stays", seed, n)
		}
		listed := map[Change]bool{}
		for _, c := range got.changes[1:] {
			c.After = 0
			listed[c] = true
		}
		counted, inMinute, shown := map[Gap]int{}, map[sample.Time]int{}, 0
		for i, p := range points[1:] {
			if p.sight != points[i].sight || p.value != points[i].value || p.at-points[i].at > hold {
				inMinute[p.at/sample.Minute]++
			}
			isIn := func(sights ...Sight) bool {
				return slices.ContainsFunc(got.gaps, func(g Gap) bool { return slices.Contains(sights, g.Sight) && g.Span.Has(p.at) })
			}
			if p.sight == Bad && !isIn(Bad, LeftOut) {
				t.Fatalf("seed %d: no gap has the bad sample at %d", seed, p.at)
			}
			if pause := (Gap{Span: sample.Span{From: points[i].at, To: p.at}}); pause.Span.Len() > hold != slices.Contains(got.gaps, pause) {
				t.Fatalf("seed %d: the pause %v is listed wrongly", seed, pause.Span)
			}
		}
		for _, c := range due {
			at := slices.IndexFunc(got.gaps, func(g Gap) bool { return g.Sight == LeftOut && g.Span.Has(c.Time) && c.Time < g.Span.To })
			switch {
			case listed[c]:
				shown++
			case at < 0 || inMinute[c.Time/sample.Minute] <= MostChanges:
				t.Fatalf("seed %d: %+v is missing", seed, c)
			default:
				counted[got.gaps[at]]++
			}
		}
		for _, g := range got.gaps {
			if g.Changes != counted[g] {
				t.Fatalf("seed %d: %+v has %d changes", seed, g, counted[g])
			}
		}
		if shown != len(listed) {
			t.Fatalf("seed %d: %d changes are listed, and %d of those were sent", seed, len(listed), shown)
		}
	}
}

func TestChatterHidesNoNewCodeAndNoLastingOne(t *testing.T) {
	l := NewLog(hold, 1)
	for i := range sample.Time(1200) {
		value := float64(i % 2)
		if i == 300 {
			value = 62003
		} else if i >= 401 && i < 900 {
			value = 1
		}
		l.Note(0, start+i*beat, value, Good)
	}
	got := follow(l).changes
	for _, want := range []Change{{Time: start + 300*beat, Value: 62003, Was: 1}, {Time: start + 401*beat, Value: 1}} {
		if !slices.Contains(got, want) || len(got) > 2*(MostChanges+4) {
			t.Errorf("%d changes lack %+v", len(got), want)
		}
	}
}

func TestTwoPartsFillEachOther(t *testing.T) {
	var points []point
	for i := range sample.Time(6000) {
		points = append(points, point{at: start + i*beat, value: float64(i / 170 % 5)})
	}
	whole := logOf(points)
	for _, cuts := range [][2]int{{3000, 3000}, {3000, 1000}, {3060, 3060}, {6000, 2000}, {10, 0}} {
		early, late := logOf(points[:cuts[0]]), logOf(points[cuts[1]:])
		for _, yields := range []bool{false, true} {
			if got := Fill(early.Append(nil), late.Append(nil), func(int) bool { return yields }); !bytes.Equal(got, whole.Append(nil)) {
				t.Errorf("the parts up to and from %v don't give the whole", cuts)
			}
		}
	}
}

func TestAFillInventsNoChangeWhereTwoLogsDisagree(t *testing.T) {
	late := Log{hold, []Track{{{From: start, To: start + 10*beat}, {From: start + 10*beat, To: start + sample.Minute, Value: 7}}}}
	want := late.Clone()
	if late.Fill(&Log{hold, []Track{{{From: start, To: start + 9*sample.Minute}}}}, func(int) bool { return false }); !reflect.DeepEqual(late, want) {
		t.Errorf("it has %+v", late)
	}
}

func TestAChangeInAGapSaysSinceWhenAndAnOldValueIsForgotten(t *testing.T) {
	l := NewLog(hold, 1)
	for i, at := range []sample.Time{0, sample.Hour, 2*sample.Hour + LookBack} {
		l.Note(0, start+at, float64(i), Good)
	}
	want := []Change{{Time: start, IsFirst: true}, {Time: start + sample.Hour, Value: 1, After: start}, {Time: start + 2*sample.Hour + LookBack, Value: 2, IsFirst: true}}
	if got := follow(l).changes; !slices.Equal(got, want) {
		t.Errorf("it has %+v", got)
	}
}

func TestASteadySensorTakesTwoBytes(t *testing.T) {
	l := NewLog(hold, 160)
	for sensor := range l.Tracks {
		l.Tracks[sensor] = Track{{From: start, To: start + 10*sample.Minute - beat, Value: float64(sensor % 2)}}
	}
	if size := len(l.Append(nil)); size > 2*160+20 {
		t.Errorf("160 take %d", size)
	}
}

func FuzzDecode(f *testing.F) {
	l := logOf(drawPoints(rand.New(rand.NewPCG(1, 0)), sample.Minute))
	whole := l.Append(nil)
	for size := range min(len(whole), 200) {
		f.Add(whole[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var l, again Log
		l.Decode(data)
		if again.Decode(l.Append(nil)); again.Stays() != l.Stays() {
			t.Errorf("%d stays come back as %d", l.Stays(), again.Stays())
		}
		Fill(whole, data, func(int) bool { return true })
	})
}
