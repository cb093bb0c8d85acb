package direct

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// crowdedFarm is a busyFarm whose edges give true statuses, but late while they are short of time.
type crowdedFarm struct {
	*busyFarm
	edges map[string]*crowdedEdge
}

type crowdedEdge struct {
	*meter
	readers *Readers
	// waits is how long its work waits for a processor, and behind how old its messages are.
	waits, behind atomic.Int64
	isGone        atomic.Bool
}

func (e *crowdedEdge) yield() { time.Sleep(time.Duration(e.waits.Load())) }

// await has its messages come in bunches while it is short of time, and at a quarter of their pace while it falls behind.
func (e *crowdedEdge) await(ctx context.Context, of sample.Time) bool {
	late := min(of+sample.Time(e.behind.Load())-sample.Now(), 4*step)
	if of/step%10 == 0 {
		late += 5 * sample.Time(e.waits.Load())
	}
	return chans.Sleep(ctx, time.Duration(late)) && ctx.Err() == nil
}

func newCrowdedFarm(t *testing.T, mostHeld int64, prepare ...func(*crowdedEdge)) *crowdedFarm {
	f := &crowdedFarm{newBusyFarm(t, "load,,100,10,no,i=1{n}"), map[string]*crowdedEdge{"a": {}, "b": {}}}
	for name, e := range f.edges {
		e.readers, e.meter = f.newReaders(name, e.await)
		e.readers.Inputs.Watch(t.Context())
		e.readers.Yield, e.readers.load.mostHeld = e.yield, mostHeld
		e.readers.Ask = func(_ context.Context, name string) (map[ID]Status, error) {
			other := f.edges[name]
			if other.yield(); other.isGone.Load() {
				return nil, errors.New("out of reach")
			}
			defer e.yield()
			return other.readers.Statuses(), nil
		}
	}
	for _, e := range f.edges {
		for _, change := range prepare {
			change(e)
		}
		f.run(e.readers)
	}
	time.Sleep(10 * time.Second)
	return f
}

// checkSamples holds the farm to every sample of one sensor, up to a second ago.
func (f *crowdedFarm) checkSamples() {
	f.t.Helper()
	points := series.Samples(f.Entries(1), series.Shape{Sensors: f.sensors, Period: step})[0]
	for i, p := range points[1:] {
		if p.Time != points[i].Time+step {
			f.t.Fatalf("%+v follows %+v", p, points[i])
		}
	}
	if age := sample.Now() - points[len(points)-1].Time; age > sample.Second {
		f.t.Errorf("the last sample is %v old", time.Duration(age))
	}
}

func TestAWriterThatIsShortOfTimeIsNotCopiedAndComparesNothing(t *testing.T) {
	for _, crowded := range [][]string{{"a"}, {"a", "b"}} {
		for _, late := range []sample.Time{3 * sample.Second, 30 * sample.Second} {
			synctest.Test(t, func(t *testing.T) {
				f := newCrowdedFarm(t, heldPerCore)
				owner, standby := f.edges["a"], f.edges["b"]
				for _, name := range crowded {
					f.edges[name].waits.Store(int64(2 * step))
				}
				time.Sleep(5 * time.Second)
				var read, repeated int
				ownRead, _, sampled := owner.over(func() {
					read, _, repeated = standby.over(func() {
						owner.behind.Store(int64(late))
						time.Sleep(time.Duration(2 * late))
					})
				})
				// A takeover follows each drift of the clock's lag, and compares one message.
				if ownRead > 5*sampled || read+repeated > 0 {
					t.Errorf("%v late, with %v crowded: for %d new bytes the owner read %d, and the standby read %d and wrote %d", time.Duration(late), crowded, sampled, ownRead, read, repeated)
				}
				owner.behind.Store(0)
				owner.waits.Store(0)
				time.Sleep(2 * time.Second)
				f.checkSamples()
			})
		}
	}
}

// neverWhole is a line whose backlog has no end.
type neverWhole struct {
	Line
	from sample.Time
}

func (l *neverWhole) Deliver(m Message) {
	l.from = cmp.Or(l.from, m.Span.From)
	m.Span.From, m.IsPart, m.Confirms = l.from, true, false
	l.Line.Deliver(m)
}

func TestAWriterThatHasBeenBehindSinceItConnectedIsNotCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCrowdedFarm(t, heldPerCore, func(e *crowdedEdge) {
			e.waits.Store(int64(2 * step))
			serve := e.readers.Protocols[catalog.OPCUA]
			e.readers.Protocols[catalog.OPCUA] = func(ctx context.Context, d *Device, line Line) error { return serve(ctx, d, &neverWhole{Line: line}) }
		})
		owner := f.edges["a"]
		owner.behind.Store(int64(5 * sample.Second))
		if read, _, repeated := f.edges["b"].over(sleepFor(20 * sample.Second)); read+repeated > 0 {
			t.Errorf("the standby read %d bytes, and wrote %d", read, repeated)
		}
		owner.isGone.Store(true)
		owner.behind.Store(int64(sample.Hour))
		time.Sleep(2 * time.Second)
		f.edges["b"].waits.Store(0)
		time.Sleep(2 * time.Second)
		f.checkSamples()
	})
}

func TestTheStandbyMakesUpForAWriterThatDiesWhileItIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCrowdedFarm(t, heldPerCore)
		owner := f.edges["a"]
		owner.waits.Store(int64(2 * step))
		time.Sleep(5 * time.Second)
		owner.behind.Store(int64(sample.Hour))
		time.Sleep(20 * time.Second)
		owner.isGone.Store(true)
		time.Sleep(time.Second)
		f.checkSamples()
	})
}

func TestAStandbyTakesNoMoreThanItsEdgeHasRoomForAndLosesNothing(t *testing.T) {
	const room = 100 << 10 // Two seconds or so.
	for _, late := range []sample.Time{4 * sample.Second, 40 * sample.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newCrowdedFarm(t, room)
			owner, standby := f.edges["a"], f.edges["b"]
			owner.waits.Store(int64(2 * step))
			time.Sleep(5 * time.Second)
			owner.behind.Store(int64(late))
			time.Sleep(time.Duration(2 * late))
			if held := standby.readers.load.held.Load(); held < room/2 || held > room*11/10 {
				t.Errorf("with a writer that is %v late, it holds %d bytes", time.Duration(late), held)
			}
			owner.isGone.Store(true)
			owner.behind.Store(int64(sample.Hour))
			time.Sleep(time.Minute)
			f.checkSamples()
		})
	}
}

// Until a backlog's last part, some sensors have had nothing.
func TestWhatWaitsInAWritersServerIsHeldBack(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newCrowdedFarm(t, heldPerCore, func(e *crowdedEdge) {
				if e.readers.Holds = ingest.NewHolds(new(ingest.Stalls)); isBusy {
					e.waits.Store(int64(2 * step))
				}
				serve := e.readers.Protocols[catalog.OPCUA]
				e.readers.Protocols[catalog.OPCUA] = func(ctx context.Context, d *Device, line Line) error { return serve(ctx, d, &neverWhole{Line: line}) }
			})
			lately := sample.Span{From: sample.Now() - 5*sample.Second, To: sample.Now() - sample.Second}
			for name, e := range f.edges {
				holds := e.readers.Holds.Unlisted()
				isHeld := false
				for who, spans := range holds {
					isHeld = isHeld || who.Turbine == 1 && who.Kinds == sample.KindsOf(0, 1) && spans.Covers(lately)
				}
				if isHeld != (name == "a") {
					t.Errorf("busy: %v. Edge %s has the holds %+v", isBusy, name, holds)
				}
			}
		})
	}
}
