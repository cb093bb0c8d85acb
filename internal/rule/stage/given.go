package stage

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Mute has a key give no event up to some time. Its input still moves the timers.
func (t *Task) Mute(key plan.Key, through sample.Time) {
	if i, ok := t.detector.index[key]; ok {
		e := &t.detector.episodes[i]
		e.Time = max(e.Time, through)
	}
}

// Excuse starts a key's count of silence afresh, from the time that Advance has just reached.
func (t *Task) Excuse(key plan.Key) {
	s := t.detector.silence
	if i, ok := t.detector.index[key]; ok && s != nil {
		s.edge = max(s.edge, t.now)
		for _, column := range s.sensors[i] {
			s.excused[column] = max(s.excused[column], t.now)
		}
	}
}
