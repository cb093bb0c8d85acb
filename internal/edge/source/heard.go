package source

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// longestPause bounds how long a gateway's habits are waited for, since an outage passes for a pause at first.
const longestPause = 5 * time.Minute

// Heard says how many of a group's sensors have come from a gateway in some time.
type Heard struct {
	Group   sample.Group
	Sensors int
	// Of is how many the catalogue has. A report-on-change group counts as one, and as heard only while signs of life keep coming, since a change may never come again.
	Of int
	// Within is how long it may take for all that are sending to come once.
	Within time.Duration
}

// HeardIn lists the groups whose source stages are on this edge, with what has come of each in the last while.
// It leaves out what the farm had taken by some time, however late its stage got to it. Unlike Hearing, it takes nothing on trust.
func (s *Stages) HeardIn(last time.Duration, takenAfter sample.Time) (all []Heard) {
	since := time.Now().Add(-last)
	counts := func(h *hearing) bool { return h.last.After(since) && h.arrived > takenAfter }
	for l := range s.each {
		for _, c := range l.all {
			if c.isInCatalog() {
				all = append(all, c.countHeard(counts))
			}
		}
	}
	return all
}

func (c *channel) countHeard(counts func(*hearing) bool) Heard {
	heard, pause := Heard{Group: c.group, Of: 1}, slices.Max(c.hearing.pauses[:])
	if c.shape.OnChange {
		if isSteady := c.hearing.pauses[roundsKept-1] > 0 && pause < shortestSilence; isSteady && counts(&c.hearing) {
			heard.Sensors = 1
		}
		return heard
	}
	heard.Of, heard.Within = c.shape.Present().Sensors, max(min(2*pause, longestPause), time.Duration(missedSamples*c.shape.Period))
	for _, sensor := range c.roll.sensors {
		if counts(&sensor) {
			heard.Sensors++
		}
	}
	return heard
}
