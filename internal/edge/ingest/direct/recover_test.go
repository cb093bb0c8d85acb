package direct

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// cutPower ends some edges at one instant, with only what their disks have synced. It returns a function that starts them again.
func (f *farm) cutPower(names ...string) (restore func()) {
	disks := map[string]vfs.FS{}
	for _, name := range names {
		e := f.edges[name]
		disks[name] = e.readers.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		e.mute.Store(true)
		e.deaf.Store(true)
		e.frozen.Store(true)
	}
	for _, name := range names {
		f.kill(name)
	}
	return func() {
		for _, name := range names {
			e := f.edges[name]
			options := e.readers.Options
			options.FS = disks[name]
			e.readers = New(options)
			f.start(e)
			e.mute.Store(false)
			e.deaf.Store(false)
			e.frozen.Store(false)
		}
	}
}

func (f *farm) samplesOf(kind sample.KindID) []sample.Point {
	return series.Samples(f.Entries(1), series.Shape{Kind: kind, Sensors: 1, Period: step, OnChange: kind != ticks})[0]
}

// fallBehind has nothing that the two edges write reach a log.
func (f *farm) fallBehind() {
	f.edges["a"].mute.Store(true)
	f.edges["b"].mute.Store(true)
}

func TestWhatWasReadOutlastsEdgesThatAreFarBehindAndDieTogether(t *testing.T) {
	for _, returning := range [][]string{{"a"}, {"b"}, {"a", "b"}} {
		for _, away := range []time.Duration{time.Second, time.Minute} {
			onBothServers(t, func(f *farm) {
				f.fallBehind()
				time.Sleep(4 * time.Second)
				last := sample.Now() - 2*step
				restore := f.cutPower(returning...)
				f.cutPower("a", "b")
				time.Sleep(away)
				restore()
				time.Sleep(15 * time.Second)
				for kind, every := range map[sample.KindID]sample.Time{ticks: step, counter: 3 * step} {
					has := map[float64]bool{}
					for _, p := range f.samplesOf(kind) {
						has[p.Value] = true
					}
					for at := f.began; at <= last; at += every {
						if !has[float64(at/every)] {
							f.t.Fatalf("with %v back after %v, kind %d lacks what was read %.1f s before the end", returning, away, kind, (last - at).Seconds())
						}
					}
				}
				if before, during, after := f.Value(counter, last), f.Value(counter, last+sample.Second), f.Value(counter, sample.Now()-sample.Second); during != "?" || strings.ContainsAny(before+after, "? ") {
					f.t.Errorf("with %v back after %v, the counter was %s, %s and %s", returning, away, before, during, after)
				}
			})
		}
	}
}

func TestAPulseThatOnlyTheSpoolHasIsKeptAndEnds(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.fallBehind()
		time.Sleep(time.Second)
		f.edges["a"].seesPulse.Store(true)
		time.Sleep(1500 * time.Millisecond)
		open := sample.Now() - 3*step
		restore := f.cutPower("a")
		f.edges["a"].seesPulse.Store(false)
		f.cutPower("b")
		f.place("c", "")
		time.Sleep(20 * time.Second)
		restore()
		time.Sleep(10 * time.Second)
		if got := f.Value(door, open) + f.Value(door, open+sample.Second) + f.Value(door, sample.Now()-sample.Second); got != "1?0" {
			f.t.Errorf("the door was %s, with the samples %+v", got, f.samplesOf(door))
		}
	})
}

func TestAnEdgeThatReturnsAddsNothingWhereAnotherWentOn(t *testing.T) {
	for _, pair := range [][2]string{{"a", "b"}, {"b", "a"}} {
		for _, isOtherReplaced := range []bool{false, true} {
			onBothServers(t, func(f *farm) {
				restore, writer := f.cutPower(pair[0]), pair[1]
				f.place(writer, "c")
				if time.Sleep(10 * time.Second); isOtherReplaced { // No status then tells of that time.
					f.kill(writer)
					writer = "c"
					f.place(writer, "")
				}
				time.Sleep(10 * time.Second)
				restore()
				f.checkWhole(writer)
			})
		}
	}
}

// An edge begins with the routing that its own copy of the ledger gives, and that may lack the last import.
func TestTheSpoolWaitsForTheCatalogueByWhichItWasRead(t *testing.T) {
	onBothServers(t, func(f *farm) {
		before := f.table.Load()
		f.importSheet(sensors + "\nfan,,1,yes,i=4")
		after := f.table.Load()
		time.Sleep(10 * time.Second)
		f.fallBehind()
		time.Sleep(3 * time.Second)
		unwritten := sample.Span{From: sample.Now() - 2*sample.Second, To: sample.Now() - sample.Second}
		restore := f.cutPower("a", "b")
		f.table.Store(before)
		restore()
		time.Sleep(10 * time.Second)
		f.table.Store(after)
		time.Sleep(10 * time.Second)
		has := map[float64]bool{}
		for _, p := range f.samplesOf(ticks) {
			has[p.Value] = true
		}
		for at := unwritten.From; at < unwritten.To; at += step {
			if !has[float64(at/step)] {
				f.t.Fatalf("it lacks what was read %.1f s into a second that only the spool had", (at - unwritten.From).Seconds())
			}
		}
	})
}

func TestTheSpoolHasOnlyTheLastSeconds(t *testing.T) {
	onBothServers(t, func(f *farm) {
		files := func(name string) int { return len(must.Get(f.edges[name].readers.FS.List("/spool"))) }
		restore := f.cutPower("a")
		restore()
		time.Sleep(time.Minute)
		if files("a") > 2 || files("b") > 2 {
			f.t.Errorf("the edges have %d and %d files", files("a"), files("b"))
		}
		f.edges["a"].deaf.Store(true)
		if time.Sleep(time.Minute); files("a") > 0 {
			f.t.Errorf("an edge that reads nothing has %d files", files("a"))
		}
	})
}

func TestAMessageComesOutOfTheSpoolAsItWentIn(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		m := &received{read: 5, at: 4, connected: 3, epoch: 2, catalog: 1}
		m.Message = Message{Span: sample.Span{From: 6, To: sample.Now()}, Confirms: true, Lacks: PollMissed, Pauses: []sample.Span{{From: 7, To: 8}}, Unread: "\xff"}
		for range 1 + draw.IntN(20) {
			m.Readings = append(m.Readings, Reading{
				Time:   []sample.Time{m.Span.To, sample.Second, 9e18, sample.Time(draw.Int64())}[draw.IntN(4)],
				Value:  []float64{0, 1.5, 0.1, 1e300, math.Inf(-1)}[draw.IntN(5)],
				Sensor: []int32{0, 1, 2, 400}[draw.IntN(4)], Status: draw.Uint32N(2) << 31, Quality: sample.Quality(draw.IntN(3)), Age: series.Age(draw.IntN(2) * 70_000), Lost: draw.IntN(2) == 0, Initial: draw.IntN(2) == 0,
			})
		}
		data := m.spooled()
		if got, err := unspool(data, 1000); !reflect.DeepEqual(got, m) {
			t.Fatalf("got %+v and %v, want %+v", got, err, m)
		}
		if _, err := unspool(data[:len(data)-1], 1000); err == nil {
			t.Fatal("a message that is cut short is read")
		}
	}
}

func BenchmarkSpoolingAMessage(b *testing.B) {
	m := new(received)
	for i := range 2000 {
		m.Readings = append(m.Readings, Reading{Sensor: int32(i / 2), Time: sample.Time(i%2) * step / 2, Value: float64(float32(i) / 7)})
	}
	for b.Loop() {
		b.ReportMetric(float64(len(m.spooled()))/2000, "bytes/sample")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*2000), "ns/sample")
}

// checkTicks wants each of a span once, under the id that it has in a catalogue.
func (f *farm) checkTicks(cat *catalog.Catalog, span sample.Span) {
	f.t.Helper()
	sensor, _ := cat.Names().Lookup(cat.Farm(1).Turbine(1), "ticks")
	counts := map[float64]int{}
	for r := range sample.Runs(f.Read(1, sensor.Kind, sample.Span{From: span.From - sample.Second, To: span.To + sample.Second}).Runs) {
		for _, p := range r.AppendPoints(nil, 0) {
			counts[p.Value]++
		}
	}
	hasSeam := f.stampsEachReading // Where one edge's samples follow the other's, the server may have sampled a value for each.
	for at := span.From; at < span.To; at += step {
		if n := counts[float64(at/step)]; n == 2 && hasSeam {
			hasSeam = false
		} else if n != 1 {
			f.t.Fatalf("it has %d samples of what was read %.1f s into the time that only the spool had", n, (at - span.From).Seconds())
		}
	}
}

func TestWhatTwoEdgesRecoverAtOnceOrOneTwiceCountsOnce(t *testing.T) {
	for _, diesAgain := range []bool{false, true} {
		onBothServers(t, func(f *farm) {
			f.fallBehind()
			unwritten := sample.Span{From: sample.Now() - sample.Second, To: sample.Now() + 3*sample.Second}
			time.Sleep(3300 * time.Millisecond)
			restore := f.cutPower("a", "b")
			for _, e := range f.edges { // Neither sees the other's write, and both keep their spools.
				e.heldUntil.Store(int64(sample.Now() + 3*sample.Second))
				e.slowDisks.Store(true)
			}
			restore()
			if time.Sleep(4 * time.Second); diesAgain {
				restore = f.cutPower("a", "b")
				f.Away.Store(new(func(*log.Entry) bool { return true }))
				restore()
			}
			time.Sleep(20 * time.Second)
			f.checkTicks(f.Catalog(), unwritten)
			var last sample.Point
			for r := range sample.Runs(f.Read(1, counter, unwritten).Runs) {
				for _, p := range r.AppendPoints(nil, 0) {
					if p.Quality&sample.Restated != 0 {
						continue
					}
					if last.Time != 0 && p.Value != last.Value+1 {
						f.t.Fatalf("the count %+v follows %+v", p, last)
					}
					last = p
				}
			}
			if last.Time < unwritten.To-sample.Second {
				f.t.Errorf("the last count is %+v", last)
			}
		})
	}
}

func TestTheSpoolIsRecoveredThoughNoRuleHasKeptItsCatalogue(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.fallBehind()
		unwritten := sample.Span{From: sample.Now(), To: sample.Now() + 2*sample.Second}
		time.Sleep(2300 * time.Millisecond)
		restore := f.cutPower("a", "b")
		f.importSheet(sensors + "\nfan,,1,yes,i=4")
		restore()
		time.Sleep(15 * time.Second)
		f.checkTicks(f.Catalog(), unwritten)
	})
}

func TestWhatWasReadBeforeAnEdgeHeardOfAnImportIsRecovered(t *testing.T) {
	for sheet, goesOn := range map[string]bool{
		strings.Replace(sensors, "ticks,", "fan,,1,yes,i=4\nticks,", 1):      true,
		strings.Replace(sensors, "counter,,10,yes,i=2", "fan,,1,yes,i=4", 1): true,
		sensors + "\nfan,,1,yes,i=4":                                         true,
		strings.Replace(sensors, "ticks,,", "ticks,s,", 1):                   true, // It has a new id.
		strings.Replace(sensors, "ticks,,10,,i=1", "ticks,s,10,,i=9", 1):     false,
	} {
		onBothServers(t, func(f *farm) {
			f.fallBehind()
			time.Sleep(time.Second)
			former := []catalog.Former{{Catalog: f.Catalog(), Through: sample.Now()}}
			unheard := sample.Span{From: sample.Now() + step, To: sample.Now() + 2*sample.Second}
			time.Sleep(2300 * time.Millisecond)
			restore := f.cutPower("a", "b")
			f.Formers.Store(&former)
			for _, e := range f.edges {
				e.readers.Inputs.Former = f.Former
			}
			f.importSheet(sheet)
			table := *f.table.Load()
			table.Former = former
			f.table.Store(&table)
			restore()
			time.Sleep(15 * time.Second)
			f.checkTicks(former[0].Catalog, sample.Span{From: former[0].Through - sample.Second, To: former[0].Through})
			if cat := f.Catalog(); goesOn {
				f.checkTicks(cat, unheard)
			} else if sensor, _ := cat.Names().Lookup(cat.Farm(1).Turbine(1), "ticks"); len(f.Read(1, sensor.Kind, unheard).Runs) > 0 {
				f.t.Error("one node's readings are kept as another's")
			}
		})
	}
}
