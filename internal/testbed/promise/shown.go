package promise

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// noticeWithin is how long a machine may take to notice that it is out of touch.
const noticeWithin = 5 * time.Second

// checkAllClears checks that a machine which missed an alert, while it was frozen or cut off,
// did not say that all was well before it had shown that alert.
func (c *checker) checkAllClears() {
	for _, f := range c.rec.Faults {
		if f.Type != story.Pause && f.Type != story.CutOff || f.Outside {
			continue
		}
		node := f.Nodes[0]
		for _, a := range c.alerts {
			var elsewhere, here time.Time
			for _, s := range slices.Backward(a.sightings) {
				if s.Node == node {
					here = s.At
				} else if s.Farm == f.Farm {
					elsewhere = s.At
				}
			}
			if elsewhere.IsZero() || !lasted(f).Has(sample.At(elsewhere)) {
				continue
			}
			beats := c.rec.AllClear[node]
			i, _ := slices.BinarySearchFunc(beats, elsewhere.Add(noticeWithin), time.Time.Compare)
			if i < len(beats) && (here.IsZero() || beats[i].Before(here)) {
				c.broken(WhatIsShownIsTrue, node, "said at %s that its feed had nothing new and no problem, and lacked %v", clock(sample.At(beats[i])), a)
			}
		}
	}
}
