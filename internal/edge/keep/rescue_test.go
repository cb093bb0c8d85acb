package keep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

var five = []string{"a", "b", "c", "d", "e"}

// without cuts an edge off until it is late, and has one batch of turbine 1 sent meanwhile.
func (f *farm) without(edge, taker string) *sent {
	for other := range f.machines {
		f.world.Cut(edge, other)
		f.world.Cut(other, edge)
	}
	s := f.send(taker, 1)
	time.Sleep(300 * time.Millisecond)
	return s
}

func TestAStandbyAnswersForAPrimaryThatIsLate(t *testing.T) {
	story(t, func(f *farm) {
		s, standby := f.without("a", "c"), f.machines["b"].Keeper
		standby.Rescue(f.t.Context(), 1, s.Kinds)
		standby.Rescue(f.t.Context(), 1, s.Kinds)
		time.Sleep(50 * time.Millisecond)
		f.want(s, 0, "b")
		standby.Bypass(f.t.Context(), 1, s.Kinds)
		f.start("c", f.powerOff("c")) // Its second disk has it for good, and its taker's ticket is gone.
		if got := f.machines["b"].Log.Read(s.query()).Entries; len(got) != 1 {
			t.Errorf("the standby has logged it %d times", len(got))
		}
		f.wantStray(s, f.audit("b"))
		f.wantStray(s, f.audit("c"))
		f.world.Heal()
		time.Sleep(5 * time.Second)
		f.want(s, s.acks.Load(), "a", "b", "c")
	})
}

func TestAGatewayIsAnsweredOnceWithoutEitherHolder(t *testing.T) {
	for late, other := range map[string]string{"a": "b", "b": "a"} {
		// The late one returns, or its copy is given up.
		for _, away := range []time.Duration{0, 30 * time.Second} {
			story(t, func(f *farm) {
				s := f.without(late, "c")
				if late == "a" {
					f.machines[other].Keeper.Rescue(f.t.Context(), 1, s.Kinds)
				}
				f.machines[other].Keeper.Bypass(f.t.Context(), 1, s.Kinds)
				time.Sleep(250 * time.Millisecond)
				f.want(s, 1, other, "c")
				time.Sleep(away)
				f.world.Heal()
				time.Sleep(5 * time.Second)
				if s.acks.Load() != 1 {
					t.Errorf("it has %d acknowledgements", s.acks.Load())
				}
				if strays := f.audit(edges...); late == "b" && len(strays) > 0 {
					t.Errorf("the primary had it, and yet the strays are %+v", strays)
				}
			})
		}
	}
}

// The standby will vouch for having had every entry, so any quorum with which it takes over must have that one.
func TestAPrimaryAnswersWithoutItsStandbyOnlyFromAQuorumsDisks(t *testing.T) {
	for slow := range 4 {
		storyOf(t, five, func(f *farm) {
			t := f.t
			for _, edge := range five[2:][:slow] {
				f.machines[edge].SyncTakes.Store(int64(time.Minute))
			}
			s := f.without("b", "a")
			f.machines["a"].Keeper.Bypass(f.t.Context(), 1, s.Kinds)
			time.Sleep(50 * time.Millisecond)
			acks := s.acks.Load()
			holders := slices.DeleteFunc(slices.Clone(five), func(edge string) bool {
				left := edgetest.NewMachine(t, memnet.New(1), edge, f.machines[edge].Disk.CrashClone(vfs.CrashCloneCfg{}))
				left.Start(t, nil)
				return !s.isIn(left.Log.Read(s.query()).Entries)
			})
			if slow == 0 && acks == 0 || acks > 0 && len(holders) < 3 {
				t.Errorf("with %d slow disks, it has %d acknowledgements and is on %v", slow, acks, holders)
			}
		})
	}
}
