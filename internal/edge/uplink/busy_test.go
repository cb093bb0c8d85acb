package uplink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are of a farm that has just lost an edge. Its holders are slow, and its cuts are revised again and again.

func nothingQueued(satlink.Class, int64) int { return 0 }

func firstKinds(p *plan.Part) (groups []sample.Group) {
	for _, turbine := range p.Turbines {
		groups = append(groups, sample.Group{Turbine: turbine})
	}
	return groups
}

func stormOn(turbines int) *cut.Cut {
	c := cutOf("storm", 10, 0, 50*cut.Heavy)
	for len(c.Wants[0].Turbines) < turbines {
		c.Wants[0].Turbines = append(c.Wants[0].Turbines, 10+len(c.Wants[0].Turbines))
	}
	return c
}

func pullsTurbine(pulls []*pull, turbine int) bool {
	return slices.ContainsFunc(pulls, func(p *pull) bool { return p.group.Turbine == turbine })
}

func TestALonePictureIsPulledWhileAStormsPullsAreAllWaiting(t *testing.T) {
	d, storm := drive(sample.Minute, nil), stormOn(2*maxPulls)
	d.setCuts(d.now, []*cut.Cut{storm}, firstKinds)
	stuck, _ := d.next(d.now, 1<<30, nothingQueued)
	d.setCuts(d.now, []*cut.Cut{storm, cutOf("lone", 1, sample.Minute, 1)}, firstKinds)
	pulls, _ := d.next(d.now, 1<<30, nothingQueued)
	if len(stuck) != maxPulls || len(pulls) != 1 || !pullsTurbine(pulls, 1) {
		t.Fatalf("with %d of the storm's under way, it begins %d pulls", len(stuck), len(pulls))
	}
	if needs := needsOf([]*pull{pulls[0], stuck[0]}, d.now); !needs[0].Due.Before(needs[1].Due) {
		t.Errorf("the lone one is due at %v, and the storm's at %v", needs[0].Due, needs[1].Due)
	}
}

func TestOneSlowHolderLeavesTheLinkToOtherPictures(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1), cutOf("b", 2, second, 1))
	if pulls, _ := d.next(d.now, 1000, nothingQueued); pullsTurbine(pulls, 2) {
		t.Fatal("both are pulled, with room for one")
	}
	if pulls, _ := d.next(d.now+2*slowPull, 1000, nothingQueued); !pullsTurbine(pulls, 2) {
		t.Error("the second still waits for the first one's holder")
	}
}

func TestAPullForACheckTakesLittleOfTheLinksRoom(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(second)
	late := reopened(true)
	late.Wants[0].Span = plan.Window(t0)
	d.setCuts(d.now, []*cut.Cut{late, cutOf("b", 2, 5*second, 1)}, firstKinds)
	if pulls, _ := d.next(d.now, 1000, nothingQueued); len(pulls) != 2 || !pulls[0].doubted {
		t.Errorf("it begins %d pulls", len(pulls))
	}
}

func TestAFailedPullGoesAgainOnTimeThoughItsCutIsRevised(t *testing.T) {
	for _, failsFirst := range []bool{true, false} {
		d := drive(31*second, nil, cutOf("a", 1, 0, 1))
		asked := d.now
		pulls, _ := d.next(d.now, 1<<20, nothingQueued)
		if failsFirst {
			d.failed(pulls[0], asked)
		}
		revised := cutOf("a", 1, 0, 1)
		revised.Rev++
		d.reopenAs(revised)
		if d.next(d.now, 1<<20, nothingQueued); !failsFirst {
			d.failed(pulls[0], asked)
		}
		if again, _ := d.next(asked+rescanEvery/2, 1<<20, nothingQueued); len(again) != 1 {
			t.Errorf("if it fails first (%v), %d go again", failsFirst, len(again))
		}
	}
}

func TestAStormsLateCausesPassNoLonePicture(t *testing.T) {
	d, storm := drive(sample.Minute, nil), stormOn(500)
	storm.Wants[0].Cause = true
	late := storm.Wants[0]
	late.Turbines, late.Span, late.Edition = late.Turbines[:1], lateSpan, lateEdition
	storm.Wants = append(storm.Wants, late)
	d.setCuts(d.now, []*cut.Cut{storm, cutOf("lone", 1, 0, 1)}, firstKinds)
	pulls, _ := d.next(d.now, 1<<20, nothingQueued)
	pulls = slices.DeleteFunc(pulls, func(p *pull) bool { return p.span.Len() == taste })
	if pulls[0].group.Turbine != 1 {
		t.Errorf("%v of turbine %d goes first", pulls[0].span, pulls[0].group.Turbine)
	}
}

// follower is the Farm of an edge that doesn't lead.
type follower struct {
	Farm
	hearsLeader bool
}

func (follower) Leader() string      { return "another" }
func (f follower) HearsLeader() bool { return f.hearsLeader }

func TestADeputyStandsInForNoLeaderThatItHears(t *testing.T) {
	for _, hears := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			u := New(Options{Self: "deputy", Farm: follower{hearsLeader: hears}})
			u.Briefed(Briefing{})
			if time.Sleep(briefLate); u.isLeaderLate() == hears {
				t.Errorf("it hears the leader (%v), and takes it for late likewise", hears)
			}
		})
	}
}

func TestOnAFastLinkALonePicturesLastPieceGivesWayToNoCauses(t *testing.T) {
	causesWait := func(class satlink.Class, _ int64) int { return int(class) }
	for bits, want := range map[float64]satlink.Class{fastBits: satlink.Tail, fastBits / 2: satlink.Bulk} {
		d := drive(0, nil, cutOf("a", 1, 0, 1))
		d.linkBits = bits
		d.run(plan.After - second/2)
		d.causesWait = t0
		if pulls, _ := d.next(t0+plan.After, 1<<20, causesWait); len(pulls) != 1 || pulls[0].class != want {
			t.Errorf("at %v bits a second, the pulls are %+v", bits, pulls)
		}
	}
}
