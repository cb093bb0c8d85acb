package chans

import "time"

// GatherAfter returns how long to let changes gather after a look at them that began at some time, so that a costly look serves many.
// That is bounded, since the look may have been kept waiting, or its machine frozen.
func GatherAfter(began time.Time) time.Duration { return 4 * min(time.Since(began), time.Second) }
