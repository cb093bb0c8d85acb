package simulation

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var logDir = flag.String("logs", "", "write the machines' logs of each failed run into this folder")

const (
	// setUp is the time from the machines' start to the origin.
	setUp = 15 * second
	// deadline is promise 3's.
	deadline = 5 * minute
	// gatewayDelay is how long a gateway's message takes, without jitter.
	gatewayDelay = 100 * time.Microsecond
)

// run is one playing of a script.
type run struct {
	// tokens has the secrets of each gateway's first and second, by its address.
	tokens map[string][2]string
	// recordings has the texts of the rules that record, by id. They are none of the script's.
	recordings sync.Map
	*world
	origin, dataFrom sample.Time
	model            *sim.Model
	whole            *catalog.Catalog
	plans            map[string]*plan.Plan
	sent             sentLog
	changes          changes
	feeds            feeds
	steps            []step
	clockShown       sample.Time // See clockShownAt.
	passedAt         sample.Time // When the audit began that found nothing left to wait for.
	lacksARoute      bool        // See loseRoute.
	// listed is what headquarters lists as of the last audit, by rising time. alerts is those of them that stand.
	listed, alerts []api.Alert
}

type step struct {
	at sample.Time
	do func()
}

// play runs a script and checks the promises. A story may add steps of its own first,
// and check more afterwards.
func play(t *testing.T, s *script, before, after func(*run)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Duration(s.startsAt))
		r, finish := newRun(t, s)
		defer finish()
		r.build()
		r.configure()
		if before != nil {
			before(r)
		}
		r.perform()
		r.violated(r.settle())
		if after != nil && r.isRight() {
			after(r)
		}
		if r.isRight() {
			r.violated(r.checkCopies())
		}
		r.printAnswers()
	})
}

func newRun(t *testing.T, s *script) (r *run, finish func()) {
	ctx, cancel := context.WithCancel(t.Context())
	r = &run{
		origin: sample.Now() + setUp, whole: s.wholeCatalog(), plans: map[string]*plan.Plan{},
		sent: sentLog{sensors: map[api.Stream]*sensor{}}, feeds: feeds{alerts: map[string]*history{}},
	}
	r.world = &world{
		verdict: &verdict{T: t}, script: s, ctx: ctx, rng: rand.New(rand.NewPCG(s.seed, 1)), log: &logbook{origin: r.origin.UTC()},
		traffic: traffic{saved: map[place][]savedSpans{}},
	}
	return r, func() { r.finish(cancel) }
}

// now counts from the origin.
func (r *run) now() sample.Time { return sample.Now() - r.origin }

func (r *run) sleepUntil(at sample.Time) { time.Sleep(time.Duration(at - r.now())) }

func (r *run) configure() {
	ctx, cancel := context.WithTimeout(r.ctx, time.Duration(setUp))
	defer cancel()
	hq := r.groups[0].api
	r.check(hq.WaitReady(ctx))
	_, err := hq.SetCatalog(ctx, r.whole)
	r.check(err)
	for _, g := range r.groups[1:] {
		r.check(g.api.WaitReady(ctx))
	}
	if r.links != nil {
		r.awaitConfig(ctx)
	}
	r.declareGateways(ctx)
	r.startGateways()
	time.Sleep(time.Second)
	for i, rule := range r.rules {
		added, err := hq.AddRule(ctx, api.RuleRequest{Name: rule.name, Text: rule.text, Confirm: true})
		if r.check(err); added.ID != i+1 {
			r.Fatalf("rule %d got the id %d", i+1, added.ID)
		}
	}
	if r.now() > -3*second {
		r.Fatalf("the fleet took %v to start", time.Duration(setUp+r.now()))
	}
	r.sleepUntil(0)
	r.begun = true
	for _, g := range r.groups {
		for _, m := range g.machines {
			m.oldDisk = m.disk.Crash(nil)
			m.disk.Slow(r.sync)
			r.follow(m)
		}
	}
}

func (r *run) startGateways() {
	var anomalies []sim.Event
	for _, e := range r.events {
		if isAnomaly(e) {
			e.At += r.origin
			anomalies = append(anomalies, e)
		}
	}
	var err error
	r.model, err = sim.New(r.seed, r.catalog(), anomalies...)
	r.check(err)
	r.dataFrom = sample.Now() / milli * milli
	if !r.fresh {
		r.dataFrom -= minute
	}
	for farm := 1; farm <= r.farms; farm++ {
		for turbine := 1; turbine <= r.turbines; turbine++ {
			for n := range r.habits() {
				r.sent.gateways = append(r.sent.gateways, r.newGateway(farm, turbine, n+1))
			}
		}
	}
	for _, g := range r.sent.gateways {
		r.at(0, func() {
			for _, edge := range g.edges {
				r.net.Set(g.addr, edge, memnet.Conditions{Delay: gatewayDelay, Jitter: r.jitter, Bits: r.gatewayBits})
			}
		})
		r.work.Go(func() {
			if err := g.play(); err != nil {
				r.Errorf("gateway, error: at %s, %v", r.when(sample.Now()), err)
			}
		})
	}
}

// at adds a step. Steps run in order, and one that waits delays the next.
func (r *run) at(t sample.Time, do func()) {
	r.steps = append(r.steps, step{t, do})
	slices.SortStableFunc(r.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
}

// perform plays until the last fault has ended.
func (r *run) perform() {
	for i := range r.faults {
		f := &r.faults[i]
		if f.kind == stutter {
			r.planStutter(f)
		}
		r.at(f.at, func() {
			if undo := r.strike(f); f.length != never {
				r.at(f.at+f.length, func() {
					r.log.of("script").Info("over: " + f.String())
					for _, end := range undo {
						end()
					}
				})
			}
		})
	}
	for len(r.steps) > 0 {
		next := r.steps[0]
		r.steps = r.steps[1:]
		r.sleepUntil(next.at)
		next.do()
	}
}

// settle waits until the promises hold, or their time is up, and returns what is wrong.
func (r *run) settle() []string {
	const lag = 25 * second // For windows, late gateways and the audit's horizon to pass an event.
	quiet := r.now() + 10*second
	for _, e := range r.events {
		if isAnomaly(e) {
			quiet = max(quiet, e.At+min(e.For, 2*sample.Hour)+lag)
		}
	}
	for _, m := range r.allMishaps() {
		quiet = max(quiet, m.At+m.For%never+lag)
		if m.Type == sim.Death {
			quiet = max(quiet, m.At+r.longestSilence()+lag)
		}
	}
	for _, t := range r.taps {
		quiet = max(quiet, t.at+lag)
	}
	r.sleepUntil(quiet)
	for wait := 2 * time.Second; r.now() < quiet+deadline+plan.After; wait += wait / 4 {
		if began := sample.Now(); len(r.audit(false)) == 0 {
			r.passedAt = began
			break
		}
		time.Sleep(wait)
	}
	return r.audit(true)
}

// longestSilence is the longest time for which a rule waits to call a source silent.
func (r *run) longestSilence() (longest sample.Time) {
	for _, rule := range r.rules {
		for _, test := range r.planOf(rule.text).Tests {
			if test.Check == plan.Silent {
				longest = max(longest, test.For)
			}
		}
	}
	return longest
}

func (r *run) finish(cancel func()) {
	cancel()
	for _, g := range r.groups {
		for _, m := range g.machines {
			r.halt(m, false)
		}
	}
	r.operator.Close()
	r.work.Wait()
	time.Sleep(time.Minute) // For the HTTP client's and server's own timers.
	r.conclude()
	if !r.Failed() {
		return
	}
	r.Logf("the script:\n%v", r.script)
	if *logDir != "" {
		r.check(os.WriteFile(filepath.Join(*logDir, strings.ReplaceAll(r.Name(), "/", "-")+".log"), r.log.text.Bytes(), 0o600))
	}
}
