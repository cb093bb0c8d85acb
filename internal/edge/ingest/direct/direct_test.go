package direct

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The turbine's kinds, which are also its sensors.
const ticks, counter, door = 0, 1, 2

const sensors, layout = "name,unit,hz,on change,node\nticks,,10,,i=1\ncounter,,10,yes,i=2\ndoor,,10,yes,i=3", "farm,turbine,address\n1,1,opc.tcp://plc"

const step = 100 * sample.Millisecond

// farm is three edges and one turbine, in virtual time.
type farm struct {
	*ingesttest.Log
	t      *testing.T
	table  atomic.Pointer[route.Table]
	edges  map[string]*edge
	ledger ledger
	// stampsEachReading says that the server dates a value by when it samples that for a client.
	stampsEachReading bool
	began             sample.Time
	// The answers of this edge, if any, reach no other.
	unheard    atomic.Pointer[edge]
	hasNoTicks atomic.Bool
	// slowBy is how far the server's clock is behind.
	slowBy atomic.Int64
	// connectsIn is how long a new connection takes.
	connectsIn, connections atomic.Int64
}

type edge struct {
	field.Sink
	readers *Readers
	// answering has those too, for the other edges.
	answering atomic.Pointer[Readers]
	table     atomic.Pointer[route.Table]
	stop      func()
	phase     sample.Time
	// A frozen edge gets its messages later. One that is deaf can't reach the turbine. What a mute one writes is lost.
	frozen, deaf, mute, seesPulse atomic.Bool
	// The server holds back the messages of one that is starved, and sends them all with the next.
	starved atomic.Bool
	// seesPauses has it take that time for one in which the server may have hung.
	seesPauses atomic.Bool
	// seemsIdle gives the others an outdated status of it, from when it heard nothing.
	seemsIdle atomic.Bool
	// behind is how many messages a busy server has queued for it. Each gets its span only when it is sent.
	behind atomic.Int64
	// The server gives one that is limited only the counter.
	limited atomic.Bool
	// If one misses polls, each of its messages lacks some.
	missesPolls atomic.Bool
	missesAt    atomic.Int64
	connectsAt  atomic.Int64 // At the earliest.
	heldUntil   atomic.Int64 // Its writes wait for that time.
	slowDisks   atomic.Bool  // It hears only after 5 s that a write is kept.
}

func (e *edge) Add(ctx context.Context, gateway string, entry log.Entry, kept func()) error {
	time.Sleep(time.Duration(e.heldUntil.Load()) - time.Duration(sample.Now()))
	if e.mute.Load() {
		return nil
	}
	if e.slowDisks.Load() {
		return e.Sink.Add(ctx, gateway, entry, func() { time.AfterFunc(5*time.Second, kept) })
	}
	return e.Sink.Add(ctx, gateway, entry, kept)
}

func onBothServers(t *testing.T, story func(*farm)) {
	for _, stampsEachReading := range []bool{false, true} {
		t.Run(fmt.Sprint("stamps each reading=", stampsEachReading), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { story(newFarm(t, stampsEachReading)) })
		})
	}
}

func newFarm(t *testing.T, stampsEachReading bool) *farm {
	cat := must.Get(catalog.Import(nil, strings.NewReader(sensors), strings.NewReader(layout)))
	f := &farm{Log: ingesttest.NewLog(t, cat), t: t, edges: map[string]*edge{}, stampsEachReading: stampsEachReading}
	f.place("a", "b")
	for name, phase := range map[string]sample.Time{"a": 40, "b": 85, "c": 10} {
		inputs := f.OwnField()
		e := &edge{Sink: inputs.Sink, phase: phase * sample.Millisecond}
		inputs.Sink, f.edges[name] = e, e
		subscribe := func(ctx context.Context, _ *Device, line Line) error {
			return f.serve(ctx, e, missesOnce{line, &e.missesAt})
		}
		e.readers = New(Options{Inputs: inputs, Ledger: &f.ledger, FS: vfs.NewCrashableMem(), Spool: "/spool", Protocols: map[string]Protocol{catalog.OPCUA: subscribe}})
		e.readers.Table = func() *route.Table {
			if !e.frozen.Load() {
				e.table.Store(f.table.Load())
			}
			table := *e.table.Load()
			table.Self = name
			return &table
		}
		e.readers.Ask = func(_ context.Context, other string) (map[ID]Status, error) {
			if f.edges[other].frozen.Load() || f.edges[other] == f.unheard.Load() {
				return nil, errors.New("out of reach")
			}
			if f.edges[other].seemsIdle.Load() {
				return map[ID]Status{}, nil
			}
			return f.edges[other].answering.Load().Statuses(), nil
		}
	}
	for _, e := range f.edges {
		f.start(e)
	}
	time.Sleep(2 * time.Second)
	f.began = sample.Now()
	time.Sleep(10 * time.Second)
	return f
}

func (f *farm) start(e *edge) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	readers := e.readers
	e.answering.Store(readers)
	running.Go(func() { readers.Run(ctx) })
	e.stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(e.stop)
}

func (f *farm) place(owner, standby string) {
	view := state.View{Epoch: uint64(sample.Now()), Edges: map[string]state.Member{"a": {}, "b": {}, "c": {}}}
	lane := route.Lane{Kinds: sample.KindsOf(ticks, counter, door), Primary: owner, Standby: standby}
	f.table.Store(&route.Table{Farm: 1, Catalog: f.Catalog(), View: view, Lanes: map[int][]route.Lane{1: {lane}}})
}

func (f *farm) serverTime() sample.Time { return sample.Now() - sample.Time(f.slowBy.Load()) }

// serve gives a tick for each step, and a count for every third. The door stays shut.
func (f *farm) serve(ctx context.Context, e *edge, line Line) error {
	f.connections.Add(1)
	defer f.connections.Add(-1)
	chans.Sleep(ctx, time.Duration(max(f.connectsIn.Load(), e.connectsAt.Load()-int64(sample.Now()))))
	m, last := Message{Span: sample.Span{From: f.serverTime()}}, [3]float64{-1, -1, -1}
	var unread *Message // It lies in the socket of a frozen edge.
	var queued [][]Reading
	for chans.Sleep(ctx, time.Duration(step-(sample.Now()-e.phase)%step)) && !e.deaf.Load() {
		now := f.serverTime()
		for sensor, every := range []sample.Time{step, 3 * step, 1000 * sample.Hour} {
			r := Reading{Sensor: int32(sensor), Time: now - now%every, Value: float64(now / every), Initial: sensor != ticks && last[sensor] < 0}
			if sensor == door {
				if r.Value = 0; e.seesPulse.Load() {
					r.Time, r.Value = now, 1
				}
			}
			if f.stampsEachReading {
				r.Time = now
			}
			if e.limited.Load() && sensor != counter {
				if sensor == door && last[door] >= 0 {
					m.Readings = append(m.Readings, Reading{Sensor: door, Time: m.Span.From, Lost: true})
					m.Lacks = PollMissed
				}
				last[sensor] = -1
			} else if r.Value != last[sensor] && (sensor != ticks || !f.hasNoTicks.Load()) {
				m.Readings, last[sensor] = append(m.Readings, r), r.Value
			}
		}
		if e.starved.Load() {
			continue
		}
		if unread == nil {
			for queued, m.Readings = append(queued, m.Readings), nil; len(queued) > int(e.behind.Load()); queued = queued[1:] {
				m.Readings = append(m.Readings, queued[0]...)
			}
			m.Span.To, m.Pace, m.Confirms = now, 2*step, true
			m.Unread = SetOf(len(last), func(sensor int) bool { return e.limited.Load() && sensor != counter })
			if e.missesPolls.Load() {
				m.Lacks = PollMissed
			}
			if e.seesPauses.Load() && m.Span.Len() > series.AliveGap {
				m.Lacks, m.Pauses = ServerPaused, []sample.Span{m.Span}
			}
			unread, m = new(m), Message{Span: sample.Span{From: now}}
		}
		if !e.frozen.Load() {
			line.Deliver(*unread)
			unread = nil
		}
	}
	return errors.New("no route to the turbine")
}

// kill ends an edge whose last writes reach no other. The farm then doubts what it had vouched for, as a source stage does.
func (f *farm) kill(name string) {
	var doubts [3][]series.Reading
	for kind := range sample.KindID(3) {
		for _, birth := range series.LooseEndsIn(f.Entries(1), series.Shape{Kind: kind, Sensors: 1, OnChange: true}, 0).Births {
			doubts[kind] = append(doubts[kind], birth.Doubt(sample.Now()-sample.Second))
		}
	}
	f.edges[name].mute.Store(true)
	time.Sleep(500 * time.Millisecond)
	f.edges[name].stop()
	for kind, notices := range doubts {
		for _, doubt := range notices {
			f.AddNotice(1, sample.KindID(kind), doubt)
		}
	}
}

// checkWhole holds the farm to every sample, once, and to one edge that writes them.
func (f *farm) checkWhole(writer string) {
	f.t.Helper()
	time.Sleep(15 * time.Second)
	span := sample.Span{From: f.began, To: sample.Now() - sample.Second}
	for kind := range sample.KindID(3) {
		stretch := f.Read(1, kind, span)
		if len(stretch.Holes) > 0 || slices.ContainsFunc(stretch.Caveats, func(c records.Caveat) bool { return c.Unsure != "" }) {
			f.t.Errorf("kind %d has the holes %+v and the caveats %+v", kind, stretch.Holes, stretch.Caveats)
		}
		var points []sample.Point
		for r := range sample.Runs(stretch.Runs) {
			points = r.AppendPoints(points, 0)
		}
		points = slices.DeleteFunc(points, func(p sample.Point) bool { return p.Quality&sample.Restated != 0 })
		if (len(points) == 0) != (kind == door) {
			f.t.Errorf("kind %d has %d samples", kind, len(points))
		}
		seams := 0 // Where a server has sampled a periodic value for each of two edges.
		for i := 1; i < len(points); i++ {
			if rise := points[i].Value - points[i-1].Value; rise == 0 && kind == ticks && f.stampsEachReading && seams < 2 {
				seams++
			} else if rise != 1 || points[i].Incarnation == sample.Stepped {
				f.t.Fatalf("kind %d: %+v follows %+v", kind, points[i], points[i-1])
			}
		}
	}
	for name, e := range f.edges {
		if e.readers.Statuses()[ID{Turbine: 1, Protocol: catalog.OPCUA}].Writing != (name == writer) {
			f.t.Errorf("%s has %+v, and %s should be writing", name, e.readers.Statuses(), writer)
		}
	}
}

func TestTheStandbyMakesUpForAnOwnerThatDies(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.kill("a")
		f.place("b", "c")
		f.checkWhole("b")
		f.kill("b")
		f.place("c", "")
		f.checkWhole("c")
	})
}

func TestAnOwnerThatWakesRepeatsNothingAndTakesItsTurbineBack(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].frozen.Store(true)
		time.Sleep(time.Second)
		f.place("b", "c")
		time.Sleep(8 * time.Second)
		f.edges["a"].frozen.Store(false)
		time.Sleep(time.Second)
		f.place("a", "b")
		f.checkWhole("a")
		if left := f.edges["c"].readers.Connections(); left != nil {
			f.t.Errorf("the third edge still has %+v", left)
		}
	})
}

func TestWhatLayUnreadInAFrozenEdgeIsNotTakenForThePresent(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].frozen.Store(true)
		f.place("b", "")
		time.Sleep(8 * time.Second)
		f.place("a", "b")
		f.edges["b"].deaf.Store(true)
		time.Sleep(500 * time.Millisecond)
		f.edges["a"].frozen.Store(false)
		f.checkWhole("a")
	})
}

func TestTheStandbyWritesWhileOnlyItReachesTheTurbine(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].deaf.Store(true)
		f.checkWhole("b")
		f.edges["a"].deaf.Store(false)
		f.checkWhole("a")
	})
}

func TestWhatFindsNoDisksIsWrittenAgain(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["b"].deaf.Store(true)
		f.edges["a"].mute.Store(true)
		time.Sleep(3 * time.Second)
		f.edges["a"].mute.Store(false)
		f.checkWhole("a")
	})
}

func TestAValueIsUnknownWhileNoEdgeIsConnected(t *testing.T) {
	onBothServers(t, func(f *farm) {
		for _, isDeaf := range []bool{true, false} {
			f.edges["a"].deaf.Store(isDeaf)
			f.edges["b"].deaf.Store(isDeaf)
			time.Sleep(1200 * time.Millisecond) // It is too short for a pause in the signs of life.
		}
		outage := sample.Now() - 1200*sample.Millisecond
		time.Sleep(10 * time.Second)
		gaps := f.edges["a"].readers.Gaps(sample.Group{Turbine: 1, Kind: door})
		if got := f.Value(door, outage) + f.Value(door, sample.Now()-sample.Second); got != "?0" || len(gaps) != 1 || !gaps[0].Span.Has(outage) {
			f.t.Errorf("the door was %s, and the gaps are %+v", got, gaps)
		}
	})
}

func TestAPulseThatOnlyTheDeadOwnerSawEnds(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].seesPulse.Store(true)
		time.Sleep(time.Duration(step))
		f.edges["a"].stop()
		f.place("b", "c")
		time.Sleep(5 * time.Second)
		if got := f.Value(door, sample.Now()-sample.Second); got != "0" {
			f.t.Errorf("the door is %s", got)
		}
	})
}

func TestTheLastChangeBeforeAShortOutageIsUnknownInIt(t *testing.T) {
	for wait := time.Duration(0); wait < time.Duration(3*step); wait += 25 * time.Millisecond {
		onBothServers(t, func(f *farm) {
			time.Sleep(wait)
			f.edges["a"].deaf.Store(true)
			time.Sleep(60 * time.Millisecond) // The standby may get a change that the owner doesn't.
			f.edges["b"].deaf.Store(true)
			time.Sleep(1200 * time.Millisecond)
			outage := sample.Now()
			f.edges["a"].deaf.Store(false)
			time.Sleep(15 * time.Second)
			if during, after := f.Value(counter, outage), f.Value(counter, sample.Now()-sample.Second); during != "?" || strings.ContainsAny(after, "? ") {
				f.t.Errorf("after %v, the counter was %s, and then %s", wait, during, after)
			}
		})
	}
}

func TestVouchingAgainDoesNotDisputeAChangeThatAnotherEdgeGotFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		time.Sleep(time.Duration(3*step - sample.Now()%(3*step) + 2*step))
		f.place("a", "c")
		next := sample.Now() + step
		alone := must.Get(f.OwnField().NewWrite(catalog.OPCUA, trust.Identity{Role: trust.Gateway, Farm: 1, Name: gateway, Turbines: []int{1}}))
		alone.Add(0, alone.Turbine(0, nil), []byte("counter"), field.Reading{Time: next, Value: float64(next / (3 * step)), Mode: field.InOrder})
		time.Sleep(time.Second)
		must.Do(alone.Start(t.Context())())
		f.checkWhole("a")
	})
}

func TestAConnectionThatIsBehindBringsBackNoOldValue(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["b"].behind.Store(20)
		time.Sleep(3 * time.Second)
		f.kill("a")
		f.place("b", "")
		time.Sleep(3 * time.Second)
		f.edges["b"].behind.Store(0)
		time.Sleep(time.Second)
		counts := series.Samples(f.Entries(1), series.Shape{Kind: counter, Sensors: 1, OnChange: true})[0]
		for i := 1; i < len(counts); i++ {
			if counts[i].Value != counts[i-1].Value+1 {
				f.t.Fatalf("%+v follows %+v", counts[i], counts[i-1])
			}
		}
		if got := f.Value(counter, sample.Now()-step); strings.ContainsAny(got, "? ") {
			f.t.Errorf("the counter is %s", got)
		}
	})
}
