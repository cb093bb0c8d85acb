package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// It is never quiet, and falls behind faster than its feed learns to wait.
func TestASourceThatSlipsEverFurtherBehindHasNoTaskReviewedThatCanWait(t *testing.T) {
	for _, length := range []sample.Time{10, 100} {
		story(t, func(f *farm) {
			const step = second / 5
			sent := f.at(0)
			send := func(samples sample.Time) {
				time.Sleep(time.Duration(step))
				f.keep("c", edgetest.Batch(1, sample.Span{From: sent, To: sent + samples}))
				sent += samples
			}
			for sample.Now() < f.at(10) {
				send(step)
			}
			before := f.lateAt()
			for sample.Now() < f.at(10+length) {
				send(step / 2)
			}
			spared, others := 0, 0
			f.Read(func(s *state.State) {
				for _, late := range s.LateAfter(before) {
					if late.Spares.ParkedBy != 0 {
						spared++
					} else {
						others++
					}
				}
			})
			if spared == 0 || others > 0 {
				t.Errorf("in %d s, %d late spans spare the tasks that wait, and %d don't", length, spared, others)
			}
		})
	}
}
