package direct

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAServersUnsetClockIsFoundByWhenItPublishes(t *testing.T) {
	for _, behind := range []sample.Time{sample.Hour, 5 * neverSet, 30 * neverSet} {
		synctest.Test(t, func(t *testing.T) {
			cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,on change,node\nseconds,,10,yes,i=1"), strings.NewReader("farm,turbine,address\n1,1,opc.tcp://plc")))
			log, began := ingesttest.NewLog(t, cat), sample.Now()
			table := &route.Table{Farm: 1, Self: "a", Catalog: cat, Lanes: map[int][]route.Lane{1: {{Kinds: sample.KindsOf(0), Primary: "a"}}}}
			count := func(ctx context.Context, _ *Device, line Line) error {
				for n := 0; chans.Sleep(ctx, time.Duration(step)); n++ {
					now := sample.Now()
					if n < 200 { // It is then set.
						now -= behind
					}
					m := Message{Span: sample.Span{From: now - step, To: now}, Pace: step, Confirms: true}
					if n%10 == 0 {
						m.Readings = []Reading{{Time: now, Value: float64(n / 10), Initial: n == 0}}
					}
					line.Deliver(m)
				}
				return ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			New(Options{FS: vfs.NewMem(), Spool: "/spool", Inputs: log.OwnField(), Ledger: new(ledger), Table: func() *route.Table { return table }, Protocols: map[string]Protocol{catalog.OPCUA: count}}).Run(ctx)
			if got := log.Value(0, began+8*sample.Second) + ", " + log.Value(0, began+26*sample.Second); got != "7, 25" {
				t.Errorf("with a clock %v s behind, the values are %s", behind.Seconds(), got)
			}
		})
	}
}

// cutOff has no edge reach the turbine for a while.
func (f *farm) cutOff(length time.Duration) {
	for _, isDeaf := range []bool{true, false} {
		f.edges["a"].deaf.Store(isDeaf)
		f.edges["b"].deaf.Store(isDeaf)
		time.Sleep(length)
	}
	time.Sleep(15 * time.Second)
}

func TestAValueIsUnknownJustWhereAServerWithAWrongClockWasNotRead(t *testing.T) {
	const ms = sample.Millisecond
	// Each pair is the clock's error when the edges connect, and when they are cut off.
	for _, slowBy := range [][2]sample.Time{{0, 0}, {200 * ms, 200 * ms}, {1400 * ms, 1400 * ms}, {1950 * ms, 1950 * ms}, {-1400 * ms, -1400 * ms}, {0, 1400 * ms}, {1400 * ms, 0}, {-1400 * ms, 0}} {
		for _, length := range []time.Duration{600 * time.Millisecond, 10 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				f := newFarm(t, false)
				f.slowBy.Store(int64(slowBy[0]))
				f.cutOff(5 * time.Second)
				for range 100 {
					f.slowBy.Add(int64(slowBy[1]-slowBy[0]) / 100)
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(6 * time.Second)
				span := sample.Span{From: sample.Now() - 5*sample.Second}
				f.cutOff(length)
				span.To = sample.Now() - 5*sample.Second
				var holes [3]sample.Span
				for kind := range holes {
					for _, hole := range f.Read(1, sample.KindID(kind), span).Holes {
						holes[kind] = holes[kind].Hull(hole.Span)
					}
					from, to := holes[kind].From-holes[ticks].From, holes[kind].To-holes[ticks].To
					early := -from
					if kind == counter { // A change that was not yet kept is lost from no later than its arrival.
						early += min(0, slowBy[1])
					}
					if holes[kind].Empty() || max(from, early, to, -to) > 3*step {
						t.Errorf("with a clock that is slow by %d ns, and a break of %v, kind %d's hole begins %v s and ends %v s after the samples'", slowBy, length, kind, from.Seconds(), to.Seconds())
					}
				}
			})
		}
	}
}

func TestAnEdgeWhoseClockIsFarOffDatesNoPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		var isFarOff atomic.Bool
		line := &connection{ctx: ctx, log: slog.New(slog.DiscardHandler), inbox: make(chan *received, 1000), isClockFarOff: isFarOff.Load}
		line.epoch, line.record = func() uint64 { return 0 }, func(*received) {}
		line.fitting.Store(new(fitting))
		go line.run(func(ctx context.Context, _ *Device, line Line) error {
			for chans.Sleep(ctx, time.Duration(step)) {
				line.Deliver(Message{Span: sample.Span{From: sample.Now() - step, To: sample.Now()}})
			}
			return ctx.Err()
		})
		for _, is := range []bool{false, true, false} {
			isFarOff.Store(is)
			time.Sleep(10*time.Second + time.Millisecond)
			polls := 0
			for len(line.inbox) > 0 {
				if !(<-line.inbox).isEnd {
					polls++
				}
			}
			if is != (polls == 0) || is != line.hasProblem() {
				t.Errorf("far off: %v. It has %d messages, and the problem %q", is, polls, line.problem)
			}
		}
	})
}
