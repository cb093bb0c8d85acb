package field

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Only the edge that heard heartbeats go back can tell their step from a delay. The first change to need its offset
// may come hours later, and to another edge. So the ledger has a note of it, until the clock comes forward again.

// stepNote is the offset of an origin's step back, or zero. A zero key says that periodic samples show its clock.
type stepNote struct {
	key    uint64
	offset sample.Time
}

func (w *Write) stepOf(turbine int, source uint32) stepNote {
	n := stepNote{key: ingest.NoteKey(fmt.Sprintf("stepped %d %d %d", turbine, w.gateway(), source))}
	if note := w.in.Sink.Noted(n.key); note != nil {
		must.Do(records.Unmarshal(note, &n.offset))
	}
	return n
}

// follow takes heartbeats whose lag has held. A greater one may only be a delay. A twin's legs may differ, so it writes seldom.
func (n stepNote) follow(w *Write, p *pulse) {
	switch {
	case n.key == 0, w.Arrived-p.noted < retryAfter:
		return
	case p.stepped && !dating.OnTime(p.offset, n.offset):
		n.offset = p.offset
	case n.offset != 0 && dating.InFuture(p.lag, n.offset):
		n.offset = 0
	default:
		return
	}
	p.noted = w.Arrived
	w.in.Sink.Note(state.Note{Key: n.key, Value: records.Marshal(n.offset)})
}
