package stage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Recorder runs the tasks of a rule that records, over input that is all at hand, and finds what a farm would have saved.
type Recorder struct {
	tasks []*Task
	every sample.Time
	since sample.Time
	done  sample.Time
	next  map[plan.Key]sample.Time // Each place's earliest next recording.
	open  map[plan.Key]episodeOf
}

type episodeOf struct {
	task   *Task
	raised Event
}

// NewRecorder takes tasks that read their input after from. It records nothing up to since.
func NewRecorder(r *plan.Recording, tasks []*Task, from, since sample.Time) *Recorder {
	return &Recorder{tasks: tasks, every: r.Every, done: from, since: since, next: map[plan.Key]sample.Time{}, open: map[plan.Key]episodeOf{}}
}

// Advance is that of all its tasks. It returns a Raised for each recording, by rising time. A repeat has the value that began its episode.
func (r *Recorder) Advance(to sample.Time) (saved []Event) {
	for r.done < to {
		r.done = min(to, r.nextStop())
		var due []Event
		for _, t := range r.tasks {
			for _, e := range t.Advance(r.done, nil) {
				switch e.Type {
				case Raised:
					due, r.open[e.Key] = append(due, e), episodeOf{t, e}
				case Cleared:
					delete(r.open, e.Key)
				}
			}
		}
		for key, own := range r.open {
			if r.every != 0 && r.done >= r.next[key.Place()] && (own.task.meets(key) || own.task.TestsSilence()) {
				own.raised.Time = r.done
				due = append(due, own.raised)
			}
		}
		slices.SortFunc(due, func(a, b Event) int { return cmp.Or(cmp.Compare(a.Time, b.Time), compareKeys(a.Key, b.Key)) })
		for _, e := range due {
			if place := e.Key.Place(); e.Time > r.since && e.Time >= r.next[place] {
				saved, r.next[place] = append(saved, e), e.Time+cmp.Or(r.every, plan.Together+1)
			}
		}
	}
	return saved
}

// nextStop is the next time at which a test that is still met could be recorded again.
func (r *Recorder) nextStop() sample.Time {
	if r.every == 0 {
		return sample.Forever
	}
	stop := r.done + r.every
	for next := range maps.Values(r.next) {
		if next > r.done {
			stop = min(stop, next)
		}
	}
	for key := range r.open {
		if r.next[key.Place()] <= r.done {
			return min(stop, r.done+sample.Second)
		}
	}
	return stop
}
