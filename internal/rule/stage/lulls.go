package stage

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// lulls follows the periodic sensors of each key of a test of silence. While those are heard, it doesn't matter whether the others are.
type lulls struct {
	isPeriodic []bool        // By column.
	heard      []sample.Time // By key.
	shortest   sample.Time   // Of the tests.
	ended      sample.Time   // The end of the last pause of that length, of any key.
}

func newLulls(l *layout, read *reader, keys int) lulls {
	all := lulls{heard: filled(keys, never), shortest: sample.Forever, ended: never}
	for _, key := range read.keys {
		all.isPeriodic = append(all.isPeriodic, !l.cat.Kinds[key.Kind].OnChange)
	}
	for i := range l.cond.Tests {
		if test := &l.cond.Tests[i]; test.Check == plan.Silent {
			all.shortest = min(all.shortest, l.cond.QuietFor(test))
		}
	}
	return all
}

func (l *lulls) note(key int, heard sample.Time) {
	if heard > l.heard[key] && l.heard[key] <= heard-l.shortest {
		l.ended = max(l.ended, heard)
	}
	l.heard[key] = heard
}

// SteadilyHeard returns the latest span in which no key could be silent, whatever its report-on-change sensors did.
// goesOn says that it may yet prove to reach further. The task must test silence.
func (t *Task) SteadilyHeard() (span sample.Span, goesOn bool) {
	l := &t.detector.silence.lulls
	span = sample.Span{From: l.ended, To: t.now}
	for _, heard := range l.heard {
		span.To = min(span.To, heard)
	}
	return span, span.To > t.now-l.shortest
}
