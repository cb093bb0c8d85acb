package client

import (
	"errors"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// marked returns the spans of the flushed batches that have a timing.
func (p *probe) marked(timing records.Timing) (spans sample.Spans) {
	for b, ok := p.link.queue.after(0); ok; b, ok = p.link.queue.after(b.Span.To) {
		if b.Timing == timing {
			spans = spans.Add(b.Span)
		}
	}
	return spans
}

// A clock is set back by 20 s. A sample that comes 15 s later, with a time of 5 s ago, was either taken
// then, or 10 s before the step. The client is given the same in both worlds.
func TestASampleThatEitherClockCouldHaveStampedIsUnverified(t *testing.T) {
	for world, age := range map[string]time.Duration{"late since the step": 5 * time.Second, "a backlog from before it": 25 * time.Second} {
		t.Run(world, func(t *testing.T) {
			wrong := 20 * time.Second
			withProbe(t, PublishOptions{Clock: func() time.Time { return time.Now().Add(wrong) }}, func(p *probe) {
				p.send(time.Second)
				time.Sleep(12 * time.Second)
				wrong = 0
				time.Sleep(15 * time.Second)
				stamp, taken := time.Now().Add(-5*time.Second), time.Now().Add(-age)
				must(p.T, errors.Join(p.Resume(stamp.Add(-tenth)), p.Add(p.oil, stamp, 0), p.Flush(stamp)))
				shown, marked := p.Status().Flushed, p.marked(records.Unverified)
				if taken.Before(shown) || len(marked) != 1 || marked[0] != (sample.Span{From: sample.At(shown.Add(-tenth)), To: sample.At(shown)}) {
					p.Errorf("a sample of %v is shown at %v, and unverified is %v", taken, shown, marked)
				}
			})
		})
	}
}

func TestASmallStepForwardIsToldUnlessSamplesWereLostThere(t *testing.T) {
	for lost, want := range map[uint64]sample.Time{0: 600 * sample.Millisecond, 1: 0} {
		wrong := -500 * time.Millisecond
		withProbe(t, PublishOptions{Clock: func() time.Time { return time.Now().Add(wrong) }}, func(p *probe) {
			p.send(time.Second)
			wrong = 0
			p.Lose(p.oil, lost)
			p.send(time.Second)
			if marked := p.marked(records.Stepped); marked.Len() != want {
				p.Errorf("with %d lost, it tells of a step in %v", lost, marked)
			}
		})
	}
}
