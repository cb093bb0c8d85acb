package sim

import "github.com/windsnap/windsnap/internal/sample"

// aside is what a field gateway that sends live data first has kept from an outage.
// It goes out, oldest first, whenever no live sample waits.
type aside struct {
	owed sample.Spans // Not yet taken.
	sent []sentAside  // On this connection, and not yet taken.
}

// sentAside is a message that went out behind the live samples up to some time.
type sentAside struct {
	sample.Span
	behind sample.Time
}

// unsent returns what this connection has not had.
func (a *aside) unsent() sample.Spans {
	if len(a.sent) == 0 {
		return a.owed
	}
	return a.owed.Clip(sample.Span{From: a.sent[len(a.sent)-1].To, To: sample.Forever})
}

// liveTaken notes how far the live samples are taken. So is every message that went out before the last of those.
func (a *aside) liveTaken(through sample.Time) {
	for len(a.sent) > 0 && a.sent[0].behind < through {
		a.owed, a.sent = a.owed.Minus(sample.Spans{a.sent[0].Span}), a.sent[1:]
	}
}

// before returns t, or else where the first of some spans begins, if that is earlier.
func before(spans sample.Spans, t sample.Time) sample.Time {
	if len(spans) == 0 {
		return t
	}
	return min(t, spans[0].From)
}

// liveFrom returns the end of the last outage so far after which the gateway sends live data first, or zero.
func (g *gateway) liveFrom(now sample.Time) (from sample.Time) {
	for _, e := range g.Events() {
		if e.Type == Outage && e.LiveFirst && e.At <= now {
			from = max(from, e.At+e.For)
		}
	}
	return from
}
