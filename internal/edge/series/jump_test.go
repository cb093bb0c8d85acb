package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestOnlyWhatFollowsAJumpAwaitsLiveSamples(t *testing.T) {
	type message struct{ from, to, arrived sample.Time } // In seconds.
	for name, c := range map[string]struct {
		messages []message
		awaited  bool
	}{
		"a whole backlog":              {[]message{{0, 20, 70}, {20, 40, 71}}, false},
		"a backlog with a jump":        {[]message{{30, 35, 70}, {35, 40, 71}, {40, 45, 72}, {45, 50, 73}, {50, 55, 74}}, true},
		"one that passes through time": {[]message{{30, 60, 70}, {60, 70, 71}, {70, 73, 72}}, true},
		"one that stalls":              {[]message{{30, 35, 70}, {35, 36, 80}, {36, 45, 81}}, true},
		"one that has ended":           {[]message{{30, 60, 70}, {60, 71, 71}, {71, 73, 73}, {73, 75, 75}}, false},
		"a steady delay after a loss":  {[]message{{30, 31, 70}, {31, 33, 72}, {33, 35, 74}}, false},
		"a flush, newest first":        {[]message{{9, 10, 10}, {5, 9, 10}, {0, 5, 10}}, false},
		"one that lacks its start":     {[]message{{9, 10, 10}, {5, 9, 10}}, true},
	} {
		const start, second = 1000 * sample.Hour, sample.Second
		j := &Jump{newest: start}
		for _, m := range c.messages {
			e := &log.Entry{Form: log.Field, Arrived: start + m.arrived*second, Span: sample.Span{From: start + m.from*second, To: start + m.to*second}}
			j.Add(e, Shape{Period: second / 10}, e.Arrived, false, false)
		}
		if awaited := j.Until != 0; awaited != c.awaited {
			t.Errorf("%s: awaited is %t", name, awaited)
		}
	}
}
