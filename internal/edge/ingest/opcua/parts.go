package opcua

import (
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A server empties its queues item by item. One sensor's change would show the rest of its kind to be alive, and unchanged.

// mostKept is how many changes may wait for a later part.
const mostKept = perMessage / 2

// keepChanges moves a part's changes to the next message, unless they are alone in their kinds. The server is then not told of the part either.
// Of too many, it keeps those that some sensor of their kind has yet to pass, or else none.
func (sub *subscription) keepChanges(part *direct.Message) {
	waits := func(r *direct.Reading) bool { return sub.items[r.Sensor].OnChange && sub.items[r.Sensor].Sensors > 1 }
	if count(part.Readings, waits) >= mostKept {
		isChange, passed := waits, sub.passed()
		waits = func(r *direct.Reading) bool {
			return isChange(r) && r.Time+series.AliveGap > passed[sub.items[r.Sensor].Kind]
		}
	}
	if n := count(part.Readings, waits); n == 0 || n >= mostKept {
		return
	}
	next, all, hasWaited := &sub.message, part.Readings, make([]bool, len(sub.items))
	part.Readings, part.Logged, next.Logged = all[:0], nil, part.Logged
	for _, r := range all {
		if hasWaited[r.Sensor] = hasWaited[r.Sensor] || waits(&r); hasWaited[r.Sensor] { // Its readings stay in order.
			next.Readings = append(next.Readings, r)
		} else {
			part.Readings = append(part.Readings, r)
		}
	}
}

// passed returns how far all of each kind's sensors have come.
func (sub *subscription) passed() map[sample.KindID]sample.Time {
	passed := map[sample.KindID]sample.Time{}
	for i := range sub.items {
		it := &sub.items[i]
		if least, has := passed[it.Kind]; !it.isRefused() && (!has || it.last.Time < least) {
			passed[it.Kind] = it.last.Time
		}
	}
	return passed
}

func count(readings []direct.Reading, is func(*direct.Reading) bool) (n int) {
	for i := range readings {
		if is(&readings[i]) {
			n++
		}
	}
	return n
}
