package hq_test

import (
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// awaitingFarm2 gives some alerts of farm 1 all of their own farm's share, and waits for their partial records.
func (f *farm) awaitingFarm2(text string, count int) (scopes []*assemble.Scope) {
	rule := f.r.rule(text)
	for i := range count {
		scope := f.r.alert(rule, 1, 1, sample.Now()-sample.Time(1+i)*2*sample.Minute)
		f.raise(scope)
		f.ship(1, f.r.pieces(scope, 1, always)...)
		scopes = append(scopes, scope)
	}
	f.wait(8 * time.Minute)
	for _, scope := range scopes {
		f.awaitVerdict(scope, records.Partial, 1, promptly)
	}
	return scopes
}

// deliver is farm 2's return.
func (r *rig) deliver(asker *farm, scopes []*assemble.Scope, revision int) {
	back := r.connected(2)
	for _, scope := range scopes {
		back.ship(1, r.pieces(scope, 2, always)...)
	}
	back.forget()
	for _, cut := range back.awaitDown("a relay", func(d *records.Down) bool { return d.Relay != nil }).Relay.Cuts {
		back.send(records.Up{Cuts: []records.CutAnswer{{ID: cut.ID, Rev: cut.Rev}}})
	}
	for _, scope := range scopes {
		asker.awaitVerdict(scope, records.Complete, revision, promptly)
	}
}

// trackBytes returns how much of the heap assemble.Track has made.
func trackBytes() (bytes int64) {
	runtime.GC()
	runtime.GC() // The profile is up to two cycles old.
	count, _ := runtime.MemProfile(nil, false)
	profile := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(profile, false)
	for _, record := range profile[:count] {
		frames := runtime.CallersFrames(record.Stack())
		for frame, more := frames.Next(); more; frame, more = frames.Next() {
			if strings.HasSuffix(frame.Function, "assemble.(*Track).Add") {
				bytes += record.InUseBytes()
				break
			}
		}
	}
	return bytes
}

// It looks at the heap, so it is not parallel.
func TestARecordThatWaitsForOneFarmKeepsLittleOfTheOthers(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	before := trackBytes()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{TB: t}
		r.start(1, catalog.Reference(2, 3))
		f := r.connected(1)
		runtime.MemProfileRate = 1
		scopes := f.awaitingFarm2("read wind speed | critical if above 50 | snapshot only power from all farms", 2)
		held := trackBytes() - before
		if r.deliver(f, scopes, 2); held > 0 {
			r.Errorf("its tracks had %d bytes", held)
		}
	})
}

func TestAPieceReachesAShareThatHasLongBeenWhole(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		f := r.connected(1)
		scopes := f.awaitingFarm2("read gearbox oil temp | alert if above 50 | snapshot only power from all farms", 1)
		changed, _ := r.causes(scopes[0], scopes[0].Window.To-sample.Second)
		f.ship(2, changed)
		f.awaitVerdict(scopes[0], records.Partial, 2, time.Minute)
		r.deliver(f, scopes, 3)
	})
}
