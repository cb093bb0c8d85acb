package keep_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

var edges = []string{"a", "b", "c"}

// farm is three keepers and six turbines. While all work, turbine 1 is kept on a and b, and turbine 5 on b and a.
type farm struct {
	*edgetest.Ledger
	t        *testing.T
	edges    []string
	world    *memnet.World
	machines map[string]*edgetest.Machine // Those that run.
}

func story(t *testing.T, play func(f *farm)) { storyOf(t, edges, play) }

func storyOf(t *testing.T, edges []string, play func(f *farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{t: t, edges: edges, world: memnet.New(1), machines: map[string]*edgetest.Machine{}, Ledger: edgetest.NewLedger(6, edges...)}
		for _, edge := range edges {
			f.start(edge, vfs.NewCrashableMem())
		}
		time.Sleep(time.Second)
		play(f)
	})
}

func (f *farm) start(edge string, disk *vfs.MemFS) {
	f.machines[edge] = edgetest.NewMachine(f.t, f.world, edge, disk)
	f.machines[edge].Commit = f.Commit
	f.machines[edge].Start(f.t, f.edges)
	f.route(edge)
}

func (f *farm) powerOff(edge string) *vfs.MemFS {
	defer delete(f.machines, edge)
	return f.machines[edge].Stop()
}

// route has some edges follow the ledger.
func (f *farm) route(edges ...string) {
	for _, edge := range edges {
		f.machines[edge].Keeper.SetTable(f.Table(edge))
	}
}

// sent is a batch that a gateway has sent.
type sent struct {
	log.Entry
	acks atomic.Int32
}

// send gives an edge a turbine's latest batch.
func (f *farm) send(taker string, turbine int) *sent {
	s := &sent{Entry: edgetest.Batch(turbine, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
	if err := f.machines[taker].Keeper.Keep(f.t.Context(), s.Entry, func() { s.acks.Add(1) }); err != nil {
		f.t.Fatal(err)
	}
	return s
}

func (s *sent) query() log.Query { return log.Query{Turbine: s.Turbine, Kinds: s.Kinds, Span: s.Span} }

func (s *sent) isIn(entries []log.Entry) bool {
	return slices.ContainsFunc(entries, func(e log.Entry) bool { return slices.Equal(e.Data, s.Data) })
}

// want checks how often a batch has been acknowledged, and which of the running edges have it.
func (f *farm) want(s *sent, acks int32, holders ...string) {
	f.t.Helper()
	got := slices.DeleteFunc(slices.Sorted(maps.Keys(f.machines)), func(edge string) bool {
		return !s.isIn(f.machines[edge].Log.Read(s.query()).Entries)
	})
	if s.acks.Load() != acks || !slices.Equal(got, holders) {
		f.t.Fatalf("it has %d acknowledgements and is on %v, want %d and %v", s.acks.Load(), got, acks, holders)
	}
}

// audit has some edges report to the ledger at the same moment, and returns their strays.
func (f *farm) audit(edges ...string) (strays []state.Late) {
	var audited map[string]state.Audited
	f.Read(func(s *state.State) { audited = maps.Clone(s.Audited) })
	for _, edge := range edges {
		table := f.Table(edge)
		report := &state.Report{Edge: edge, As: table.Member, PlacedAt: table.PlacedAt}
		report.Late, report.Audited = f.machines[edge].Keeper.Audit(table, audited)
		f.Apply(state.Command{Report: report})
		strays = append(strays, report.Late...)
	}
	return strays
}

func (f *farm) wantStray(s *sent, strays []state.Late) {
	f.t.Helper()
	// Its last sample may share its time with another, and then be served just after the entry's end.
	want := sample.Span{From: s.Span.From, To: s.Span.To + series.NudgeRoom}
	if len(strays) != 1 || !strays[0].Stray || strays[0].Turbine != s.Turbine || strays[0].Span != want {
		f.t.Errorf("the strays are %+v, want %v", strays, want)
	}
}

func TestAPowerCutStraightAfterTheAcknowledgementLeavesTwoCopies(t *testing.T) {
	for _, slow := range []string{"a", "b"} {
		story(t, func(f *farm) {
			f.machines[slow].SyncTakes.Store(int64(700 * time.Millisecond))
			s := f.send("c", 1)
			for s.acks.Load() == 0 {
				time.Sleep(100 * time.Microsecond)
			}
			f.start(slow, f.powerOff(slow))
			f.want(s, 1, "a", "b")
		})
	}
}

func TestNothingIsAcknowledgedFromOneDisk(t *testing.T) {
	story(t, func(f *farm) {
		f.world.Partition([]string{"a", "c"}, []string{"b"})
		s := f.send("c", 1)
		time.Sleep(10 * time.Second)
		f.want(s, 0, "a")
		f.Evict("b")
		f.route("a", "c")
		time.Sleep(time.Second)
		f.want(s, 1, "a", "c")
	})
}

func TestMessagesThatAreLostAreSentAgain(t *testing.T) {
	for _, path := range [][2]string{{"c", "a"}, {"a", "b"}, {"b", "a"}, {"a", "c"}} {
		story(t, func(f *farm) {
			f.world.Cut(path[0], path[1])
			s := f.send("c", 1)
			time.Sleep(30 * time.Second)
			f.world.Heal()
			time.Sleep(15 * time.Second)
			f.want(s, 1, "a", "b")
		})
	}
}

func TestAnOfferFollowsItsLaneToTheNextPrimary(t *testing.T) {
	story(t, func(f *farm) {
		f.powerOff("a")
		s := f.send("c", 1)
		f.Evict("a")
		f.route("b", "c")
		time.Sleep(time.Second)
		f.want(s, 1, "b", "c")
	})
}

func TestEdgesThatHoldEachOthersCopiesKeepTheirAuditsUpToDate(t *testing.T) {
	story(t, func(f *farm) {
		for range 30 {
			for range 10 {
				f.send("a", 1)
				f.send("b", 5)
				time.Sleep(time.Duration(edgetest.Period))
			}
			if strays := f.audit(edges...); len(strays) > 0 {
				f.t.Fatalf("a healthy farm has the strays %+v", strays)
			}
		}
		f.powerOff("a")
		f.Evict("a")
		for _, stray := range f.audit("b") {
			if stray.Span.From < sample.Now()-3*sample.Second {
				f.t.Errorf("%v s must be judged again", stray.Span.Len().Seconds())
			}
		}
	})
}

func TestAStandbyReportsWhatItsPrimaryNeverVouchedFor(t *testing.T) {
	story(t, func(f *farm) {
		f.send("a", 1)
		time.Sleep(5 * time.Second)
		f.audit(edges...)
		f.audit(edges...)
		last := f.send("a", 1)
		time.Sleep(time.Second)
		f.audit("b")
		f.powerOff("a")
		f.Evict("a")
		f.wantStray(last, f.audit("b", "c"))
	})
}

func TestAnEntryThatWentToAReplacedPrimaryIsKeptAndReported(t *testing.T) {
	story(t, func(f *farm) {
		f.Evict("a")
		f.route("b", "c") // a has not heard.
		s := f.send("a", 1)
		time.Sleep(time.Second)
		f.want(s, 1, "a", "b")
		f.wantStray(s, f.audit("a"))
	})
}

func TestAnEntryOnOneDiskIsListedAgainOnceOthersCanReadIt(t *testing.T) {
	story(t, func(f *farm) {
		isRead := func(s *sent) bool { return s.isIn(f.machines["b"].Keeper.Gather(f.t.Context(), s.query()).Entries) }
		f.audit(edges...)
		f.world.Partition([]string{"a"}, []string{"b", "c"})
		gateway, reboot := context.WithCancel(f.t.Context())
		s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
		if err := f.machines["a"].Keeper.Keep(gateway, s.Entry, func() { s.acks.Add(1) }); err != nil {
			t.Fatal(err)
		}
		reboot()
		f.Evict("a")
		f.route("b", "c")
		time.Sleep(time.Minute)
		f.want(s, 0, "a")
		f.wantStray(s, f.audit("a")) // It reaches the ledger first.
		if isRead(s) {
			t.Fatal("the new primary could read it already")
		}
		if f.machines["a"].Keeper.HurrySync(sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}, s.Span) == nil {
			t.Error("a piece could leave with it")
		}

		f.world.Heal()
		time.Sleep(15 * time.Second)
		var change *state.ViewChange
		returned := edgetest.Live("a")
		returned.Since = sample.Now()
		f.Read(func(farm *state.State) { change = edgetest.NextView(farm, "a", returned) })
		f.Apply(state.Command{View: change})
		f.route(edges...)
		f.wantStray(s, f.audit("a"))
		if !isRead(s) {
			t.Error("it still can't be read")
		}
		if strays := f.audit("a"); len(strays) > 0 {
			t.Errorf("it goes on listing %+v", strays)
		}
	})
}

func TestARestartedEdgeReportsWhatItHadNotAudited(t *testing.T) {
	story(t, func(f *farm) {
		f.send("a", 1)
		time.Sleep(5 * time.Second)
		f.audit(edges...)
		last := f.send("a", 1)
		time.Sleep(time.Second)
		f.start("a", f.powerOff("a"))
		f.wantStray(last, f.audit("a"))
	})
}

func TestSecureAnswersOnlyForItsOwnProcessAndOnlyFromTwoDisks(t *testing.T) {
	story(t, func(f *farm) {
		secure := func(boot uint64, turbine int) error {
			_, err := f.machines["c"].Keeper.Secure(f.t.Context(), "a", boot, []int{turbine}, true)
			return err
		}
		boot := edgetest.Live("a").Boot
		f.world.Cut("a", "b")
		s := f.send("a", 1)
		if err := secure(boot, 4); err != nil {
			f.t.Errorf("another turbine's batch is in the way: %v", err)
		}
		if secure(boot+1, 4) == nil {
			f.t.Error("it vouched for what another process had in memory")
		}
		time.AfterFunc(5*time.Second, f.world.Heal)
		if err := secure(boot, 1); err != nil {
			f.t.Fatal(err)
		}
		synctest.Wait()
		f.want(s, 1, "a", "b")
	})
}

func TestAReadKnowsWhenBothCopiesMayBeOutOfReach(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		gather := func() *keep.Gathered {
			time.Sleep(2 * time.Second)
			return f.machines["c"].Keeper.Gather(f.t.Context(), s.query())
		}
		time.Sleep(time.Second)
		f.powerOff("a")
		if got := gather(); !s.isIn(got.Entries) || got.Blind() || got.MayHaveLostThrough() > 0 {
			f.t.Errorf("with one edge away, it got %+v", got)
		}
		f.powerOff("b")
		if got := gather(); !got.Blind() {
			f.t.Errorf("with both away, it got %+v", got)
		}
		f.start("b", vfs.NewCrashableMem())
		if got := gather(); got.Blind() || got.MayHaveLostThrough() != f.machines["b"].Log.Born() {
			f.t.Errorf("with one away and one on an empty disk, it got %+v", got)
		}
	})
}

func TestAnEmptyDiskGetsItsCopiesBack(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		time.Sleep(time.Second)
		f.audit(edges...)
		f.powerOff("a")
		f.start("a", vfs.NewCrashableMem())
		f.want(s, 1, "b")
		f.rejoin("a")
		time.Sleep(5 * time.Second)
		f.want(s, 1, "a", "b")
	})
}

func TestWhatAnEdgeHeldIsCopiedOnceItHasBeenGoneAWhile(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		time.Sleep(time.Second)
		f.audit(edges...)
		f.powerOff("a")
		f.Evict("a")
		f.route("b", "c")
		time.Sleep(30 * time.Second)
		f.want(s, 1, "b")
		time.Sleep(time.Minute)
		f.want(s, 1, "b", "c")
	})
}

func TestAReadThatComesBeforeTheRoutingWaitsForIt(t *testing.T) {
	story(t, func(f *farm) {
		disk := f.powerOff("a")
		f.machines["a"] = edgetest.NewMachine(f.t, f.world, "a", disk)
		f.machines["a"].Start(f.t, edges)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { f.route("a") })
		query := log.Query{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: sample.Span{To: sample.Forever}}
		if had := f.machines["a"].Keeper.Gather(f.t.Context(), query); had.Blind() {
			t.Errorf("it could not ask %v", had.Away)
		}
	})
}

// A reader that came between the sample before and this one may have found its sensor silent.
func TestAFieldStrayIsLateFromWhereASilenceMayHaveBegun(t *testing.T) {
	story(t, func(f *farm) {
		f.Evict("a")
		f.route("b", "c")
		at := sample.Now()
		e := log.Entry{Turbine: 1, Form: log.Field, Arrived: at, Span: sample.Span{From: at - 1, To: at}, Kinds: sample.KindsOf(edgetest.NacelleTemp)}
		e.Data = log.AppendSection(nil, edgetest.NacelleTemp, series.AppendReadings(nil, []series.Reading{{Time: at}}))
		if err := f.machines["a"].Keeper.Keep(f.t.Context(), e, func() {}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if strays := f.audit("a"); len(strays) != 1 || !strays[0].Span.Has(at-edgetest.Period) {
			t.Errorf("the strays are %+v", strays)
		}
	})
}
