package source

import "time"

const (
	// shortestSilence is over the time that gateways take to find another edge.
	shortestSilence = 3 * time.Second
	// pauseMemory is how long a pause counts as usual, in lengths of itself.
	pauseMemory = 10
)

// hearing tells when all of an edge's gateways have fallen silent. It learns how long they
// usually pause, since some send ten times a second and others once a minute.
type hearing struct {
	last     time.Time // When a gateway was last heard.
	pause    time.Duration
	forgetAt time.Time // When pause no longer counts.
}

func (h *hearing) heard(now time.Time) {
	pause := now.Sub(h.last)
	if !h.last.IsZero() && (pause >= h.pause || now.After(h.forgetAt)) {
		h.pause, h.forgetAt = pause, now.Add(pauseMemory*pause)
	}
	h.last = now
}

func (h *hearing) hears(now time.Time) bool {
	return now.Sub(h.last) < max(shortestSilence, 2*h.pause)
}

// Hears reports whether samples are arriving as often as they usually do.
func (s *Stages) Hears() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hearing.hears(time.Now())
}
