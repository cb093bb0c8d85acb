package cut

import (
	"slices"
	"strconv"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	milli  = sample.Millisecond
	second = sample.Second
	t0     = 1000 * second
)

func TestJoin(t *testing.T) {
	var open Open
	made := 0
	join := func(now, at sample.Time) string {
		return open.Join(t0+now, t0+at, nil, func() string { made++; return strconv.Itoa(made) })
	}
	for i := range sample.Time(6000) {
		if id := join(300*milli, i*7919%300*milli); id != "1" {
			t.Fatalf("alert %d of a storm got snapshot %s", i, id)
		}
	}
	if id := join(2*second, 2*second); id != "2" {
		t.Errorf("an alert 1.7 s after the storm got snapshot %s", id)
	}
	for at := 3 * second; at <= 13*second; at += second {
		if id := join(at, at); (id == "2") != (at <= 12*second) {
			t.Errorf("in a chain of alerts from 2 s, the one at %v s got snapshot %s", at.Seconds(), id)
		}
	}
	if id := join(40*second, 0); id == "1" || id != join(41*second, 100*milli) {
		t.Errorf("late alerts got snapshot %s, and want a new one to share", id)
	}
}

// Each alert is the time of its commit and its own time, in milliseconds.
func TestStormIsNotSplit(t *testing.T) {
	type alert struct{ now, at sample.Time }
	var chain []alert // It spans all but 100 ms of ten seconds.
	for at := sample.Time(0); at <= 9900; at += 900 {
		chain = append(chain, alert{at, at})
	}
	for name, c := range map[string]struct {
		before, storm []alert
		unshipped     bool
	}{
		"its first alerts come last":    {before: []alert{{0, 0}}, storm: []alert{{1200, 1200}, {4000, 900}}},
		"at the end of a long snapshot": {before: chain, storm: []alert{{9950, 9950}, {10250, 10250}}},
		"the same, in reverse":          {before: chain, storm: []alert{{10250, 10250}, {14000, 9950}}},
		"after a pause":                 {before: chain, storm: []alert{{10550, 10550}, {14000, 10250}}},
		"late in a long snapshot":       {before: chain, storm: []alert{{9000, 9000}, {30000, 9300}}},
		"replayed after a blackout":     {storm: []alert{{60000, 300}, {76000, 0}}},
		"cut in two by a blackout":      {storm: []alert{{0, 0}, {100000, 300}}, unshipped: true},
	} {
		var open Open
		cuts, made, ids := map[string]*Cut{}, 0, map[string]bool{}
		for i, a := range slices.Concat(c.before, c.storm) {
			id := open.Join(t0+a.now*milli, t0+a.at*milli, cuts, func() string { made++; return strconv.Itoa(made) })
			if c.unshipped {
				cuts[id] = &Cut{}
			}
			if i >= len(c.before) {
				ids[id] = true
			}
		}
		if len(ids) != 1 {
			t.Errorf("%s: the storm is in snapshots %v", name, ids)
		}
	}
}

func TestAlertsWithNoPauseMakeBoundedSnapshots(t *testing.T) {
	var open Open
	cuts := map[string]*Cut{}
	for at := t0; at < t0+sample.Hour; at += 100 * milli {
		cuts[open.Join(at, at, cuts, func() string { return strconv.Itoa(len(cuts)) })] = &Cut{}
		if s := open[len(open)-1]; s.Last-s.First > 20*second || len(open) > 12 {
			t.Fatalf("%d snapshots are open, and the last is %+v", len(open), s)
		}
	}
}

func TestStormKeepsEveryWindowInFewWants(t *testing.T) {
	var wants []Want
	for i := range sample.Time(6000) {
		window := plan.Window(t0 + i*7919%300*milli)
		wants = AddWant(wants, Want{Part: plan.Part{Turbines: []int{1, 2}, Kinds: []sample.KindID{4}, Span: window}, Weight: Heavy})
		if !slices.ContainsFunc(wants, func(w Want) bool { return w.Span.Clip(window) == window }) {
			t.Fatalf("no want has the window of alert %d", i)
		}
	}
	if len(wants) != 1 {
		t.Errorf("a storm made %d wants", len(wants))
	}
}
