package keep_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// run has the edges follow the ledger, and report to it, for some seconds. It returns their strays.
func (f *farm) run(seconds int) (strays []state.Late) {
	running := slices.Sorted(maps.Keys(f.machines))
	for range seconds {
		f.route(running...)
		strays = append(strays, f.audit(running...)...)
		time.Sleep(time.Second)
	}
	f.route(running...)
	return strays
}

// rejoin makes an edge live in a new view.
func (f *farm) rejoin(edge string) {
	var change *state.ViewChange
	returned := edgetest.Live(edge)
	returned.Since = sample.Now()
	f.Read(func(farm *state.State) { change = edgetest.NextView(farm, edge, returned) })
	f.Apply(state.Command{View: change})
	f.run(1)
}

func (f *farm) lose(edge string) *vfs.MemFS {
	disk := f.powerOff(edge)
	f.Evict(edge)
	f.run(1)
	return disk
}

func (f *farm) replace(edge string) {
	f.lose(edge)
	f.start(edge, vfs.NewCrashableMem())
	f.rejoin(edge)
}

func (f *farm) remove(edge string) {
	var change *state.ViewChange
	f.Read(func(farm *state.State) { change = edgetest.NextView(farm, edge, state.Member{}) })
	delete(change.Edges, edge)
	f.Apply(state.Command{View: change})
	f.powerOff(edge)
}

func (f *farm) wantSpare(edge string, want bool) {
	f.t.Helper()
	asker := slices.Min(slices.Collect(maps.Keys(f.machines)))
	if _, err := f.machines[asker].Keeper.Spare(f.t.Context(), edge); (err == nil) != want {
		f.t.Fatalf("may %s go? want %t, got %v", edge, want, err)
	}
}

func (f *farm) problems() (all string) {
	for _, m := range f.machines {
		all += m.Keeper.Problem()
	}
	return all
}

func (f *farm) lostThrough(s *sent) sample.Time {
	return f.machines["c"].Keeper.Gather(f.t.Context(), s.query()).MayHaveLostThrough()
}

func TestWhatAStandInHeldIsCopiedAgain(t *testing.T) {
	story(t, func(f *farm) {
		disk := f.lose("a")
		s := f.send("c", 1)
		f.run(2)
		f.start("a", disk)
		f.rejoin("a")
		f.run(5)
		f.want(s, 1, "b", "c")
		f.replace("c")
		if !strings.Contains(f.problems(), "disk is new") {
			t.Errorf("health says %q", f.problems())
		}
		f.wantSpare("b", false)
		f.run(5)
		f.want(s, 1, "a", "b")
		if found := f.machines["a"].Log.Read(s.query()); !found.Entries[0].Copied {
			t.Error("the copy passes for an entry that a was given as it came")
		}
		f.wantSpare("b", true)
		f.replace("b")
		f.run(5)
		f.want(s, 1, "a", "b")
		if f.problems() != "" || f.lostThrough(s) > 0 {
			t.Errorf("health says %q, and samples may be lost through %v", f.problems(), f.lostThrough(s))
		}
	})
}

func TestWhatAnEdgeHadNotAuditedWhenItDiedIsCopiedToo(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		time.Sleep(time.Second)
		f.lose("a")
		f.run(30)
		f.want(s, 1, "b")
		f.run(60)
		f.want(s, 1, "b", "c")
	})
}

func TestTwoDisksLostTogetherAreRememberedForGood(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		f.run(5)
		f.powerOff("a")
		f.powerOff("b")
		f.start("a", vfs.NewCrashableMem())
		f.start("b", vfs.NewCrashableMem())
		f.rejoin("a")
		f.run(10)
		if f.problems() != "" || f.lostThrough(s) < s.Span.To {
			t.Errorf("health says %q, and samples may be lost through %v", f.problems(), f.lostThrough(s))
		}
	})
}

func TestAnEdgeThatIsDownMayGoOnlyIfTheRestHaveItsEntries(t *testing.T) {
	story(t, func(f *farm) {
		s := f.send("c", 1)
		f.run(5)
		disk := f.lose("a")
		f.wantSpare("a", true)
		f.wantSpare("b", false)
		f.replace("b")
		f.run(70)
		f.wantSpare("a", false)
		f.start("a", disk)
		f.rejoin("a")
		f.run(5)
		f.want(s, 1, "a", "b")

		f.lose("a")
		f.run(70)
		f.replace("b")
		f.wantSpare("a", true)
		if f.lostThrough(s) > 0 {
			t.Error("an edge that the rest had made up for counts as a lost copy")
		}
	})
}

func TestBeforeTheFirstCensusAnEdgeMayGoOnlyFromAFarmWithNoSamples(t *testing.T) {
	story(t, func(f *farm) {
		f.lose("a")
		f.wantSpare("a", true)
		f.send("c", 1)
		f.run(1)
		f.wantSpare("a", false)
	})
}

func TestTheFirstEdgeMayGoOnlyOnceAnotherHasItsEntries(t *testing.T) {
	story(t, func(f *farm) {
		f.remove("b")
		f.remove("c")
		f.run(5)
		s := f.send("a", 1)
		f.run(1)
		f.want(s, 1, "a")
		f.wantSpare("a", false)
		f.start("b", vfs.NewCrashableMem())
		f.rejoin("b")
		f.wantSpare("a", false)
		if f.problems() == "" {
			t.Error("health is content")
		}
		f.run(5)
		f.want(s, 1, "a", "b")
		f.wantSpare("a", true)
	})
}

func TestAPieceWaitsForBothDisks(t *testing.T) {
	story(t, func(f *farm) {
		f.machines["b"].SyncTakes.Store(int64(300 * time.Millisecond))
		s := f.send("a", 1)
		for {
			wait := f.machines["a"].Keeper.HurrySync(sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}, s.Span)
			if wait == nil {
				break
			}
			<-wait
		}
		f.start("b", f.powerOff("b"))
		if !s.isIn(f.machines["b"].Log.Read(s.query()).Entries) {
			t.Error("it could have left with only its primary's disk")
		}
	})
}

func TestEdgesGoOneAtATime(t *testing.T) {
	story(t, func(f *farm) {
		f.run(5)
		var leaves []*state.Leave
		for _, edge := range []string{"a", "b"} {
			leave, err := f.machines["c"].Keeper.Spare(f.t.Context(), edge)
			if err != nil {
				t.Fatal(err)
			}
			leaves = append(leaves, leave)
		}
		wantLeaver := func(leave *state.Leave, want string) {
			t.Helper()
			f.Apply(state.Command{Leave: leave})
			f.Read(func(s *state.State) {
				if got := s.Leaver(sample.Now()); got != want {
					t.Errorf("after %+v, %q has leave, want %q", leave, got, want)
				}
			})
		}
		wantLeaver(leaves[0], "a")
		wantLeaver(leaves[1], "a")
		f.remove("a")
		wantLeaver(leaves[1], "")
		f.route("b", "c")
		f.wantSpare("b", false)
	})
}

func TestAnUnacknowledgedEntryIsCopiedAndThenListedAgain(t *testing.T) {
	for restarts := range 3 {
		story(t, func(f *farm) {
			f.run(5)
			f.world.Partition([]string{"a"}, []string{"b", "c"})
			f.run(30) // The connections end, so that the copy is not left on its way.
			gateway, reboot := context.WithCancel(f.t.Context())
			s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
			if err := f.machines["a"].Keeper.Keep(gateway, s.Entry, func() { s.acks.Add(1) }); err != nil {
				t.Fatal(err)
			}
			reboot()
			f.run(400)
			for range restarts {
				f.start("a", f.powerOff("a"))
				f.run(3)
			}
			f.want(s, 0, "a")
			f.world.Heal()
			f.wantStray(s, f.run(15))
			f.want(s, 0, "a", "b")
		})
	}
}

// Edge a has been alone. Then b is back for good, and c has only just gone down again.
func TestAPieceDoesNotWaitForAnEdgeThatNeverHadItsEntries(t *testing.T) {
	story(t, func(f *farm) {
		f.world.Partition([]string{"a"}, []string{"b", "c"})
		gateway, reboot := context.WithCancel(f.t.Context())
		s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
		if err := f.machines["a"].Keeper.Keep(gateway, s.Entry, func() {}); err != nil {
			t.Fatal(err)
		}
		reboot()
		time.Sleep(time.Minute)
		f.Evict("c")
		f.route("a", "b")
		f.world.Partition([]string{"a", "b"}, []string{"c"})
		f.world.Mend("a", "b")
		f.world.Mend("b", "a")
		f.run(20)
		f.want(s, 0, "a", "b")
		if f.machines["a"].Keeper.HurrySync(sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}, s.Span) != nil {
			t.Error("it still waits")
		}
	})
}

// The power fails before a's entry has reached b. Then c stays off.
func TestAnEntryFromBeforeARestartWaitsForNoEdgeThatIsDown(t *testing.T) {
	story(t, func(f *farm) {
		f.run(5)
		f.world.Partition([]string{"a"}, []string{"b", "c"})
		f.run(30)
		s := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
		gateway, reboot := context.WithCancel(f.t.Context())
		if err := f.machines["a"].Keeper.Keep(gateway, s.Entry, func() {}); err != nil {
			t.Fatal(err)
		}
		reboot()
		f.run(2)
		disk := f.powerOff("a")
		f.Evict("c")
		f.world.Partition([]string{"a", "b"}, []string{"c"})
		f.world.Mend("a", "b")
		f.world.Mend("b", "a")
		f.start("a", disk)
		f.route("a", "b")
		f.run(20)
		f.want(s, 0, "a", "b")
		if strays := f.run(120); len(strays) > 0 {
			t.Errorf("it lists %+v again", strays)
		}
	})
}
