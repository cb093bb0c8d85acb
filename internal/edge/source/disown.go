package source

import (
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A new stage can't tell how far the one before had got, so the entries that waited for the move are late input. The first has all
// listed from its start to the takeover. Whoever had read that reads it again, from this stage. So the rest are late only if this
// stage has passed them, and need no sifting. Each further listing would have carries made, and pictures checked, once more.

// takeover is what a channel knows of that.
type takeover struct {
	// The stage before got no further than tookOverAt. What it gave after disownedFrom is being done again.
	tookOverAt, disownedFrom sample.Time
	servedHere               sample.Time // Like served, for this stage alone.
}

// disowns takes an entry that may change what has been read. It reports whether that was only of the stage before, and then has it done again.
// It needs the lane's lock.
func (c *channel) disowns(e *log.Entry) bool {
	from := e.Span.From - c.shape.Closing()
	hasWaitedForMove := e.Form == log.Field && e.Flags == 0 && from >= max(c.servedHere, c.tookOverAt-unfedLag)
	if !hasWaitedForMove || len(c.dates.clocks) > 0 || c.dates.copies != nil {
		return false
	}
	if c.shape.OnChange { // A carry of that stage's may have summed up the signs of life without it.
		from, c.lateSigns = series.Reach(c.shape, e).From, c.lateSigns.Hull(e.Span)
	}
	if from < c.disownedFrom {
		late := state.Late{Turbine: c.turbine, Kinds: sample.KindsOf(c.group.Kind), Span: sample.Span{From: from, To: c.disownedFrom}, Replaces: true}
		c.plainlyLate, c.disownedFrom = keep.AddLate(c.plainlyLate, late), from
		c.oweReport()
	}
	return true
}
