//go:build known

package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARuleWaitsForItsLastFarmsUpgrade(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		old := r.farm(1)
		old.connect(r.any(), records.Hello{Marks: true})
		r.farm(2).connect(r.any(), records.Hello{Marks: true, Release: records.Release})
		r.misread(holdingRule, holdingRule)
		old.wait(time.Minute)
		if !r.any().Config().For(records.Release).Rules[0].Plan.Holds() {
			r.Error("the upgraded farm has the earlier arithmetic")
		}
	})
}
