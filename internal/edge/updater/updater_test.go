package updater

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var parts = must.Get(good.Read()).Parts()

func onAFarm(t *testing.T, story func(*farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, "a", "b", "c")
		f.awaitRelease("0.6.0")
		story(f)
	})
}

func TestAFarmGoesBackUntilItIsFinal(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.start(good)
		f.awaitAll("had it, in the old formats", func(e records.EdgeProgram) bool { return e.Runs("0.7.0") && e.Kept == "0.6.0" && e.Formats == 6 })
		f.aim(records.LeaveRelease)
		f.awaitAll("went back, blaming nothing", func(e records.EdgeProgram) bool { return e.Runs("0.6.0") && e.Failure == "" })
		f.start(good)
		f.awaitRelease("0.7.0")
		f.aim(records.FinalRelease)
		isFinal := func(e records.EdgeProgram) bool { return e.Runs("0.7.0") && e.Kept == "" && e.Formats == 7 }
		f.awaitAll("were final", isFinal)
		f.add("d", signed.PublicKey(key))
		f.awaitAll("were final, with a new edge", isFinal)
		f.aim(records.LeaveRelease)
		time.Sleep(10 * time.Minute)
		f.awaitAll("stayed", isFinal)
		f.locked(func() {
			if f.crossed != parts || len(f.tried) != 7 {
				f.Errorf("%d parts crossed for a package of %d, and the trials were %v", f.crossed, parts, f.tried)
			}
		})
	})
}

func TestAnOutageAndAFailoverCostOnlyThePartsOnTheirWay(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.start(good)
		f.await("began", func() bool { f.isCutOff = f.crossed >= 5; return f.isCutOff })
		time.Sleep(10 * time.Minute)
		f.locked(func() { f.isCutOff = false })
		f.await("went on", func() bool { return f.crossed >= 10 })
		f.cutPower("a", rand.New(rand.NewPCG(1, 1)))
		f.awaitRelease("0.7.0")
		f.locked(func() {
			if f.crossed > parts+2 {
				f.Errorf("%d parts crossed for a package of %d", f.crossed, parts)
			}
		})
	})
}

func TestAnEdgeThatFailsItsCheckTakesTheFarmBackWithNoLink(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.locked(func() { f.isBroken = func(string) bool { return len(f.tried) == 2 } })
		f.start(good)
		f.await("tried a second", func() bool { f.isCutOff = len(f.tried) == 2; return f.isCutOff })
		f.await("went back", func() bool {
			return !slices.ContainsFunc([]string{"a", "b", "c"}, func(name string) bool {
				return f.edges[name].updater == nil || f.edges[name].updater.report().Release != "0.6.0"
			})
		})
		f.locked(func() { f.isCutOff = false })
		time.Sleep(10 * time.Minute)
		f.awaitRelease("0.6.0")
		f.locked(func() {
			says := func(e records.EdgeProgram) bool {
				return strings.Contains(e.Failure, "health check: its rules are not")
			}
			if len(f.tried) != 2 || !slices.ContainsFunc(f.report, says) {
				f.Errorf("the trials were %v, and headquarters has heard %+v", f.tried, f.report)
			}
		})
	})
}

// Trouble allows for some lag, which can outlast a trial.
func TestAProgramThatJudgesNothingIsUndone(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.locked(func() { f.isStuck = true })
		f.start(good)
		f.await("gave up", func() bool {
			return slices.ContainsFunc(f.report, func(e records.EdgeProgram) bool { return strings.Contains(e.Failure, "health check") })
		})
		f.awaitRelease("0.6.0")
		f.locked(func() {
			if len(f.tried) != 1 {
				f.Errorf("the trials were %v", f.tried)
			}
		})
	})
}

func TestAnOutageDuringATrialIsNotBlamedOnTheProgram(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.start(good)
		f.await("had a turn", func() bool { f.isCutOff = f.turn != ""; return f.isCutOff })
		time.Sleep(20 * time.Minute)
		f.locked(func() {
			if f.isCutOff = false; len(f.tried) != 1 || f.edges[f.tried[0]].updater.report().Release != "0.6.0" {
				f.Errorf("the trials were %v, and none should have passed", f.tried)
			}
		})
		f.awaitRelease("0.7.0")
	})
}

func TestAProgramThatHearsNoOrderIsUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, "a")
		f.locked(func() { f.isDeaf = true })
		f.start(good)
		f.awaitAll("gave up", func(e records.EdgeProgram) bool {
			return e.Runs("0.6.0") && e.Failure == "it could not reach headquarters"
		})
	})
}

// Headquarters checks these too, but is not trusted to.
func TestEdgesRefuseWhatTheyMayNotRun(t *testing.T) {
	stranger, _, _ := signed.NewKey()
	damaged := pack("0.7.0", program.Processor, key, 100)
	damaged.Body[50] ^= 1
	for want, p := range map[string]signed.Package{
		"not signed":                   pack("0.7.0", program.Processor, nil, 100),
		"not among the machine's":      pack("0.7.0", program.Processor, stranger, 100),
		"older than 0.6.0":             pack("0.5.0", program.Processor, key, 100),
		"is for linux/riscv64":         pack("0.7.0", "linux/riscv64", key, 100),
		"does not match its checksum,": damaged,
	} {
		onAFarm(t, func(f *farm) {
			f.start(p)
			f.awaitAll(want, func(e records.EdgeProgram) bool { return e.Runs("0.6.0") && strings.Contains(e.Refusal, want) })
		})
	}
}

func TestOneRefusalRestartsNoEdge(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.add("d")
		f.start(good)
		time.Sleep(10 * time.Minute)
		f.locked(func() {
			if f.tried != nil || !strings.Contains(f.report[3].Refusal, "trusts no key") {
				f.Errorf("the trials were %v, and headquarters has heard %+v", f.tried, f.report)
			}
		})
	})
}

func TestAPartThatRotsIsFetchedAgain(t *testing.T) {
	onAFarm(t, func(f *farm) {
		f.start(good)
		f.await("rotted", func() bool {
			return f.edges["b"].disk.Flip("data/programs/"+must.Get(good.Read()).Sum+".parts/2", 0.5) == nil
		})
		f.awaitRelease("0.7.0")
	})
}

// Syncs are slow, so that cuts fall within them. Every start checks that its program is whole.
func TestPowerCutsLeaveAFarmOnOneRelease(t *testing.T) {
	small := pack("0.7.0", program.Processor, key, 2*signed.PartSize)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onAFarm(t, func(f *farm) {
				rng := rand.New(rand.NewPCG(seed, 0))
				f.start(small)
				for range 12 {
					f.locked(func() {
						for _, e := range f.edges {
							e.disk.Slow(time.Second)
						}
					})
					time.Sleep(time.Duration(rng.Int64N(int64(20 * time.Second))))
					for _, name := range []string{"a", "b", "c"} {
						if rng.IntN(2) == 0 {
							f.cutPower(name, rng)
						}
					}
				}
				f.await("ended", func() bool {
					release := "0.7.0"
					if hasFailed(f.report, f.order.ID) { // Three cuts in one trial count against the program.
						release = "0.6.0"
					}
					return f.turn == "" && !slices.ContainsFunc(f.report, func(e records.EdgeProgram) bool { return !e.Runs(release) })
				})
			})
		})
	}
}
