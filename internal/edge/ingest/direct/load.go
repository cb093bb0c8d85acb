package direct

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// A reader is late either because its device keeps it waiting, or because its edge is short of time. Another can make up only for the first.
// In the second case its copies would go to the same late source stage, which reads two edges' samples at many times the cost of one's.
// So each edge measures its own lateness, and doesn't hold that against a connection.

const (
	// An edge is busy while its work has lately waited busyFrom for a processor. That fades by a twentieth with each look.
	busyFrom = 50 * sample.Millisecond
	// A device's answer has so many of those waits on its way.
	waitsEach = 8
	// heldPerCore is how many bytes of readings an edge holds for each processor, before its connections wait.
	// That is about what one can write while a write waits in vain for a second disk, so an edge that is alone is not held up.
	heldPerCore = 256 << 20
)

// load is how short an edge is of time and memory. It is safe for concurrent use. A nil one is never short.
type load struct {
	woke     func() sample.Time // When the process last stopped standing still.
	mostHeld int64

	waited, held, readers atomic.Int64
}

// awaitLook reports false if ctx has ended. A process that has stood still is not busy, and may have been replaced.
func (l *load) awaitLook(ctx context.Context, yield func()) bool {
	due := time.Now().Add(lookEvery)
	if !chans.Sleep(ctx, lookEvery) {
		return false
	}
	if yield != nil && l.readers.Load() > 0 {
		yield()
	}
	waited := l.waited.Load() * 19 / 20
	if l.woke() < sample.At(due)-sample.Time(lookEvery) {
		waited = max(waited, int64(time.Since(due)))
	}
	l.waited.Store(waited)
	return true
}

func (l *load) isBusy() bool { return l != nil && sample.Time(l.waited.Load()) >= busyFrom }

// grace returns by how much the edge itself may have delayed what follows some time.
func (l *load) grace(since sample.Time) sample.Time {
	if !l.isBusy() || l.woke() > since {
		return 0
	}
	return waitsEach * sample.Time(l.waited.Load())
}

func (l *load) hold(bytes int64) {
	if l != nil {
		l.held.Add(bytes)
	}
}

// isOver takes the bytes that one reader holds. It may always have its share, so it never waits for another's to be let go.
func (l *load) isOver(own int64) bool {
	return l != nil && l.held.Load() > l.mostHeld && own*l.readers.Load() > l.mostHeld
}

// noteHolds has a writer's device count as a gateway that is held back, since a sensor whose samples wait there is not silent.
func (all *Readers) noteHolds() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for id, r := range all.readers {
		left := r.line.left(sample.Now())
		r.mu.Lock()
		hasShare := r.share != ""
		if r.mu.Unlock(); left.Empty() || !hasShare {
			continue
		}
		var kinds []sample.KindID
		for i := range r.Sensors {
			kinds = append(kinds, r.Sensors[i].Kind)
		}
		device := all.Holds.Caller(trust.Identity{Name: fmt.Sprint(gateway, id)}, "")
		device.Bring(log.Entry{Turbine: id.Turbine, Form: log.Batch, Kinds: sample.KindsOf(kinds...)}) // A batch has all the kinds that it names.
		device.WasUnread(left)
	}
}

func bytesOf(readings []Reading) int64 { return int64(cap(readings)) * int64(unsafe.Sizeof(Reading{})) }
