package direct

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// busyFarm is two edges whose statuses never show what they have read or kept, as when they are overloaded, and a turbine with a sample of each sensor in each step.
type busyFarm struct {
	*ingesttest.Log
	t       *testing.T
	sensors int
	epoch   atomic.Uint64
}

// meter counts the bytes of one edge's reads and writes.
type meter struct {
	field.Sink
	mu                         sync.Mutex
	read, largestRead, written int
}

func (m *meter) GatherWhole(ctx context.Context, q log.Query) ([]log.Entry, bool) {
	entries, isWhole := m.Sink.GatherWhole(ctx, q)
	size := 0
	for i := range entries {
		size += len(entries[i].Only(q.Kinds).Data)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read, m.largestRead = m.read+size, max(m.largestRead, size)
	return entries, isWhole
}

func (m *meter) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	m.mu.Lock()
	m.written += len(e.Data)
	m.mu.Unlock()
	return m.Sink.Add(ctx, gateway, e, kept)
}

// over returns the counts of the time that a function takes.
func (m *meter) over(wait func()) (read, largestRead, written int) {
	m.mu.Lock()
	m.read, m.largestRead, m.written = 0, 0, 0
	m.mu.Unlock()
	wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.read, m.largestRead, m.written
}

func newBusyFarm(t *testing.T, sheet string) *busyFarm {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,count,hz,on change,node\n"+sheet+"\ndoor,,1,1,yes,i=1"), strings.NewReader(layout)))
	return &busyFarm{Log: ingesttest.NewLog(t, cat), t: t, sensors: cat.Kinds[0].Count}
}

// start runs the owner "a" or the standby "b". That gets each step's message once a function has returned.
func (f *busyFarm) start(name string, await func(ctx context.Context, of sample.Time) bool) *meter {
	readers, m := f.newReaders(name, await)
	f.run(readers)
	return m
}

func (f *busyFarm) newReaders(name string, await func(ctx context.Context, of sample.Time) bool) (*Readers, *meter) {
	inputs := f.OwnField()
	m := &meter{Sink: inputs.Sink}
	inputs.Sink = m
	serve := func(ctx context.Context, _ *Device, line Line) error {
		began := sample.Now() - sample.Now()%step + step
		for at := began; await(ctx, at); at += step {
			next := Message{Span: sample.Span{From: at - step, To: at}, Pace: 2 * step, Confirms: true}
			for i := range int32(f.sensors) {
				next.Readings = append(next.Readings, Reading{Sensor: i, Time: at, Value: float64(at/step%1000) + 0.1})
			}
			if at == began {
				next.Readings = append(next.Readings, Reading{Sensor: int32(f.sensors), Time: at, Initial: true})
			}
			line.Deliver(next)
		}
		return ctx.Err()
	}
	readers := New(Options{
		Inputs: inputs, Ledger: new(ledger), FS: vfs.NewMem(), Spool: "/spool", Protocols: map[string]Protocol{catalog.OPCUA: serve},
		Ask: func(_ context.Context, other string) (map[ID]Status, error) {
			return map[ID]Status{{Turbine: 1, Protocol: catalog.OPCUA}: {Live: true, Settled: true, Writing: other == "a"}}, nil
		},
		Table: func() *route.Table {
			view := state.View{Epoch: f.epoch.Load(), Edges: map[string]state.Member{"a": {}, "b": {}}}
			lane := route.Lane{Kinds: sample.KindsOf(0, 1), Primary: "a", Standby: "b"}
			return &route.Table{Self: name, Farm: 1, Catalog: f.Catalog(), View: view, Lanes: map[int][]route.Lane{1: {lane}}}
		},
	})
	return readers, m
}

func (f *busyFarm) run(readers *Readers) {
	var running sync.WaitGroup
	running.Go(func() { readers.Run(f.t.Context()) })
	f.t.Cleanup(running.Wait)
}

func lateBy(late sample.Time) func(context.Context, sample.Time) bool {
	return func(ctx context.Context, of sample.Time) bool {
		return chans.Sleep(ctx, time.Duration(of+late-sample.Now())) && ctx.Err() == nil
	}
}

func sleepFor(d sample.Time) func() { return func() { time.Sleep(time.Duration(d)) } }

func TestAStandbyThatIsLateReadsNoMoreOfTheLogsAndRepeatsNothing(t *testing.T) {
	for _, cell := range []string{"no", ""} {
		for _, late := range []sample.Time{2 * sample.Second, 20 * sample.Second} {
			synctest.Test(t, func(t *testing.T) {
				f := newBusyFarm(t, "load,,100,10,"+cell+",i=1{n}")
				owner, standby := f.start("a", lateBy(0)), f.start("b", lateBy(late))
				time.Sleep(time.Duration(late + 15*sample.Second))
				var read, repeated int
				_, _, sampled := owner.over(func() { read, _, repeated = standby.over(sleepFor(10 * sample.Second)) })
				// Each sample is compared for a copy and for a fill, and is among the five neighbours of others.
				if read > 20*sampled || repeated > 0 {
					t.Errorf("%v late, with %q: for %d new bytes it read %d, and wrote %d", time.Duration(late), cell, sampled, read, repeated)
				}
			})
		}
	}
}

func TestATakeoverDoesNotCompareWhatWaitsForItsDisks(t *testing.T) {
	costAfter := func(wait sample.Time) (read int) {
		synctest.Test(t, func(t *testing.T) {
			f := newBusyFarm(t, "load,,20,10,no,i=1{n}")
			owner := f.start("a", lateBy(0))
			time.Sleep(10 * time.Second)
			f.HoldAcks(true)
			time.Sleep(time.Duration(wait))
			f.epoch.Add(1)
			read, _, _ = owner.over(sleepFor(5 * step))
		})
		return read
	}
	if short, long := costAfter(7*step), costAfter(70*step); short == 0 || long > short*3/2 {
		t.Errorf("it read %d bytes, and %d after ten times the wait", short, long)
	}
}

func TestABacklogIsComparedInSlices(t *testing.T) {
	const sensors = 1000
	heldFor := func(steps sample.Time) (largest int) {
		synctest.Test(t, func(t *testing.T) {
			f := newBusyFarm(t, "load,,1000,10,no,i=1{n}")
			stalls := sample.Span{From: sample.Now() + sample.Second, To: sample.Now() + sample.Second + steps*step}
			f.start("a", lateBy(0))
			standby := f.start("b", func(ctx context.Context, of sample.Time) bool {
				if stalls.Has(of) {
					of = stalls.To
				}
				return lateBy(0)(ctx, of)
			})
			_, largest, _ = standby.over(sleepFor(stalls.To - sample.Now() + 3*sample.Second))
		})
		return largest
	}
	steps := sample.Time(mostCompared / sensors)
	if one, ten := heldFor(steps), heldFor(10*steps); one == 0 || ten > one*3/2 {
		t.Errorf("one read had %d bytes, and %d for ten times the backlog", one, ten)
	}
}

func TestAConnectionWaitsOnceItsReaderIsBehindBySoManyReadings(t *testing.T) {
	waitingOf := func(size int) int {
		delivered := 0
		synctest.Test(t, func(t *testing.T) {
			c := &connection{inbox: make(chan *received, 16), taken: make(chan struct{}, 1), epoch: func() uint64 { return 0 }, record: func(*received) {}}
			go func() {
				defer close(c.inbox)
				for m, n := (Message{Readings: make([]Reading, size)}), 0; n < cap(c.inbox); n++ {
					c.Deliver(m)
				}
			}()
			synctest.Wait()
			delivered = len(c.inbox) * size
			for m := range c.inbox {
				c.noteTaken(m)
			}
		})
		return delivered
	}
	if one, ten := waitingOf(mostWaiting/10), waitingOf(mostWaiting); ten > 2*one {
		t.Errorf("%d readings wait, and %d in messages of ten times the size", one, ten)
	}
}
