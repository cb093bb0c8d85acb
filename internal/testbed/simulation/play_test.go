package simulation

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/net/trust"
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
)

// run is one playing of a script.
type run struct {
	*world
	origin, dataFrom sample.Time
	model            *sim.Model
	expected         []expectation
	feeds            feeds
	steps            []step
	// alerts is what headquarters lists, as of the last audit.
	alerts []api.Alert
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
		ctx, cancel := context.WithCancel(t.Context())
		r := &run{origin: sample.Now() + setUp, feeds: feeds{alerts: map[string]*history{}}}
		r.world = &world{
			T: t, script: s, ctx: ctx, rng: rand.New(rand.NewPCG(s.seed, 1)), log: &logbook{origin: r.origin.UTC()},
			traffic: traffic{saved: map[place][]savedSpans{}},
		}
		defer r.finish(cancel)
		r.build()
		r.configure()
		if before != nil {
			before(r)
		}
		r.perform()
		for _, violation := range r.settle() {
			t.Error(violation)
		}
		if after != nil && !t.Failed() {
			after(r)
		}
	})
}

// now counts from the origin.
func (r *run) now() sample.Time { return sample.Now() - r.origin }

func (r *run) sleepUntil(at sample.Time) { time.Sleep(time.Duration(at - r.now())) }

func (r *run) configure() {
	ctx, cancel := context.WithTimeout(r.ctx, time.Duration(setUp))
	defer cancel()
	hq := r.groups[0].api
	r.check(hq.WaitReady(ctx))
	_, err := hq.SetCatalog(ctx, r.wholeCatalog())
	r.check(err)
	for _, g := range r.groups[1:] {
		r.check(g.api.WaitReady(ctx))
	}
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
	for _, g := range r.groups {
		for _, m := range g.machines {
			m.oldDisk = m.disk.Crash(nil)
			r.follow(m)
		}
	}
}

func (r *run) startGateways() {
	events := slices.Clone(r.events)
	for i := range events {
		events[i].At += r.origin
	}
	var err error
	r.model, err = sim.New(r.seed, r.catalog(), events...)
	r.check(err)
	if r.dataFrom = sample.Now(); !r.fresh {
		r.dataFrom -= minute
	}
	for _, g := range r.groups[1:] {
		for turbine := 1; turbine <= r.turbines; turbine++ {
			r.startGateway(g, turbine)
		}
	}
}

func gatewayAddr(farm, turbine int) string {
	return fmt.Sprintf("gateway %d of farm %d", turbine, farm)
}

func (r *run) startGateway(g *group, turbine int) {
	addr := gatewayAddr(g.farm, turbine)
	host := r.net.Host(addr, trust.Identity{Role: trust.Gateway, Farm: g.farm, Name: "gateways"})
	publish := client.PublishOptions{Log: r.log.of(fmt.Sprint("gateways-", g.farm)), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return host.Dial(ctx, addr, ingestService, anyone)
	}}
	for _, m := range g.machines {
		publish.Edges = append(publish.Edges, m.addr())
		r.at(0, func() {
			r.net.Set(addr, m.addr(), memnet.Conditions{Delay: 100 * time.Microsecond, Jitter: r.jitter, Bits: r.gatewayBits})
		})
	}
	for _, f := range r.faults { // An operator lists a new machine on the gateways first.
		if f.kind == addEdge && f.farm == g.farm {
			publish.Edges = append(publish.Edges, ipOf(g.farm, len(publish.Edges)+1)+port)
		}
	}
	if r.switchings != nil {
		publish.Components = r.startSwitch(publish, turbine)
	}
	gateways, err := sim.NewGateways(sim.Options{
		Model: r.model, Farm: g.farm, Turbines: []int{turbine}, Start: r.dataFrom, Publish: publish, Dawdle: r.dawdle(g.farm, turbine),
	})
	r.check(err)
	r.work.Go(func() {
		if err := gateways.Run(r.ctx); err != nil {
			r.Error(err)
		}
	})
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
	r.expect()
	quiet := r.now() + 10*second
	for _, e := range r.model.Catalog().Farms {
		for _, t := range e.Turbines {
			for _, e := range r.model.Turbine(e.ID, t.ID).Events() {
				if e.For < never {
					quiet = max(quiet, e.At+e.For-r.origin+5*second)
				}
			}
		}
	}
	for _, e := range r.expected {
		quiet = max(quiet, e.Time-r.origin+plan.After+second)
	}
	r.sleepUntil(quiet)
	for wait := 2 * time.Second; len(r.audit(false)) > 0 && r.now() < quiet+deadline; wait += time.Second {
		time.Sleep(wait)
	}
	violations := r.audit(true)
	return violations[:min(len(violations), 12)]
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
	if !r.Failed() {
		return
	}
	r.Logf("the script:\n%v", r.script)
	if *logDir != "" {
		r.check(os.WriteFile(filepath.Join(*logDir, strings.ReplaceAll(r.Name(), "/", "-")+".log"), r.log.text.Bytes(), 0o600))
	}
}
