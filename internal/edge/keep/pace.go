package keep

import (
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// Entries share their copies' frames and their syncs. Rules never wait for that, and an alert or a snapshot hurries what it needs.
// A field gateway may wait for each answer, so its entries wait only for the mesh's next step, and not at all if that holds it back.

const (
	step = mesh.Beat / 4
	// A step's sync begins afterStep later, when the copies that left at that step have come.
	afterStep = 2 * time.Millisecond
	// A gateway is held back if its entries are older than freshFor, or come in more than mostStepsInARow.
	freshFor        = 250 * sample.Millisecond
	mostStepsInARow = 4
	// A fast clock's backlog is first dated by its arrival, so only its length shows it.
	longestLive = 2 * sample.Second
)

// streak is the steps, one after another, that have each brought a field entry of one turbine.
type streak struct{ first, last sample.Time }

// paceOf returns how soon an entry that has just come is to be on two disks. The caller holds k.mu.
func (k *Keeper) paceOf(e *log.Entry) mesh.Pace {
	if e.Form != log.Field || e.Flags&log.Carry != 0 {
		return mesh.NextBeat
	}
	now := sample.Now()
	s, this := k.streaks[e.Turbine], now/sample.Time(step)
	if this < s.last || this > s.last+1 {
		s.first = this
	}
	k.streaks[e.Turbine] = streak{s.first, this}
	if now-e.Span.To > freshFor || e.Span.Len() > longestLive || this-s.first >= mostStepsInARow {
		return mesh.Now
	}
	return mesh.Soon
}

// sync asks the log for one.
func (k *Keeper) sync(pace mesh.Pace) {
	if pace == mesh.Now {
		k.log.Hurry()
	}
	if pace == mesh.Soon && !k.syncIsDue.Swap(true) {
		time.AfterFunc((chans.UntilNext(step)+afterStep)%step, func() {
			k.syncIsDue.Store(false)
			k.log.Hurry()
		})
	}
}
