package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

type faultKind string

// Faults of a machine, at a farm or at headquarters.
const (
	kill     faultKind = "kill"
	powerOff faultKind = "power off"
	wipe     faultKind = "empty disk"
	oldDisk  faultKind = "old disk"
	pause    faultKind = "pause"    // It neither sends nor receives. Its timers go on.
	isolate  faultKind = "isolate"  // From its colleagues. Gateways and the link still reach it.
	deaf     faultKind = "deaf"     // It hears no colleague.
	mute     faultKind = "mute"     // No colleague hears it.
	cutPair  faultKind = "cut pair" // Between it and the next machine.
	slowDisk faultKind = "slow disk"
	fullDisk faultKind = "full disk"
	retire   faultKind = "retire"
)

// Faults of a whole group, or of a farm's link.
const (
	blackout faultKind = "blackout"
	addEdge  faultKind = "add an edge"

	linkDown faultKind = "link down"
	linkDeaf faultKind = "nothing from headquarters"
	linkMute faultKind = "nothing to headquarters"
	linkFade faultKind = "link fade"
	linkLoss faultKind = "link loss"

	stallRule       faultKind = api.FaultStallRule
	stallChannels   faultKind = api.FaultStallChannels
	suppressMarkers faultKind = api.FaultSuppressMarkers

	clearByHand faultKind = "clear by hand" // The farm's newest active alert.
	editRule    faultKind = "edit a rule"   // Its message.
	changeRule  faultKind = "change a rule" // To the fault's text. With none, it is removed.
	editCatalog faultKind = "edit the catalogue"
)

// leader, as a fault's machine, is whichever edge then leads its farm.
const leader = -1

type fault struct {
	kind       faultKind
	at, length sample.Time
	farm       int     // Zero for headquarters.
	machine    int     // From 1.
	value      float64 // Bits a second, a share of packets, seconds of a sync, of a turn or of the longest stall, or how far into its log a stop damages a byte.
	paths      paths   // Those that are starved.

	rule, turbine   int
	component, text string
}

func (f fault) String() string {
	length := fmt.Sprintf("%.1f s", f.length.Seconds())
	if f.length == never {
		length = "ever"
	}
	return fmt.Sprintf("%7.3f s for %s: %s, farm %d machine %d (value %g, rule %d, turbine %d, component %q) %s%s",
		f.at.Seconds(), length, f.kind, f.farm, f.machine, f.value, f.rule, f.turbine, f.component, f.paths, f.text)
}

func (f fault) is(kinds ...faultKind) bool { return slices.Contains(kinds, f.kind) }

// strike starts a fault, and returns what ends it.
func (r *run) strike(f *fault) (undo []func()) {
	g := r.groups[f.farm]
	if f.machine == leader {
		f.machine = 1 + slices.Index(g.machines, g.leader.Load())
	}
	r.log.of("script").Info(f.String())
	switch f.kind {
	case blackout:
		for _, m := range g.machines {
			undo = append(undo, r.stop(m, powerOff))
		}
	case addEdge:
		m := r.addMachine(g)
		m.joins = true
		r.shapeLink(g)
		r.boot(m)
		r.follow(m)
	case linkDown, linkDeaf, linkMute, linkFade, linkLoss, oneLinkDown, oneLinkDeaf, oneLinkMute:
		g.link = append(g.link, f)
		r.shapeLink(g)
		undo = append(undo, func() {
			g.link = slices.DeleteFunc(g.link, func(o *fault) bool { return o == f })
			r.shapeLink(g)
		})
	case stallRule, stallChannels, suppressMarkers:
		for _, request := range r.requests(f) {
			for _, m := range g.machines {
				r.work.Go(func() {
					ctx, cancel := context.WithTimeout(r.ctx, time.Second)
					defer cancel()
					r.mustBeValid(m.api.Inject(ctx, request)) // A machine that is down misses it.
				})
			}
		}
	case starve:
		return r.starve(f)
	case slowProcessor, slowNetwork, overload:
		return r.slowDown(f)
	case stutter, lateGateway: // Their stalls are planned before the run.
	case editRule:
		text := fmt.Sprintf("%s | message \"edited at %d\"", r.rules[f.rule-1].text, f.at/milli)
		r.insist(func() error {
			_, err := r.groups[0].api.ChangeRule(r.ctx, f.rule, api.RuleRequest{Text: text, Confirm: true})
			return err
		})
	case changeRule:
		r.changeRule(f.rule, f.text)
	case clearByHand:
		r.insist(func() error {
			active, err := g.api.Alerts(r.ctx, client.AlertSearch{Active: new(true), Limit: 1})
			if len(active) > 0 {
				_, err = g.api.Clear(r.ctx, api.Action{Alerts: []string{active[0].ID}})
			}
			return err
		})
	case editCatalog:
		r.insist(r.addKind)
	default:
		return r.strikeMachine(f, g.machines[f.machine-1])
	}
	return undo
}

func (w *world) strikeMachine(f *fault, m *machine) (undo []func()) {
	disk := m.disk
	switch f.kind {
	case kill, powerOff, wipe, oldDisk:
		undo = append(undo, w.stop(m, f.kind))
		if f.value > 0 {
			w.damage(m, f.value)
		}
	case pause:
		m.pause(1)
		undo = append(undo, func() { m.pause(-1) })
	case isolate, deaf, mute, cutPair:
		for i, other := range m.machines {
			if other == m || f.kind == cutPair && i != f.machine%len(m.machines) {
				continue
			}
			if f.kind != deaf {
				undo = append(undo, w.cut(m.addr(), other.addr()))
			}
			if f.kind != mute {
				undo = append(undo, w.cut(other.addr(), m.addr()))
			}
		}
	case slowDisk, fullDisk:
		if m.process == nil {
			break
		}
		if f.kind == slowDisk {
			disk.Slow(time.Duration(f.value * float64(time.Second)))
			return []func(){func() { disk.Slow(w.sync) }}
		}
		disk.SetFree(0)
		return []func(){func() { disk.SetFree(memdisk.Capacity) }}
	case retire:
		m.retiring = true
		others := w.client(slices.DeleteFunc(slices.Clone(m.machines), func(o *machine) bool { return o == m })...)
		w.insist(func() error {
			err := others.Retire(w.ctx, m.name)
			if err == nil {
				m.retired.CompareAndSwap(0, int64(sample.Now()))
			}
			return err
		})
	default:
		w.Fatalf("no fault is called %q", f.kind)
	}
	return undo
}

// stop halts a machine, and returns the function that lets it start again.
func (w *world) stop(m *machine, how faultKind) func() {
	m.off++
	w.halt(m, how != kill)
	switch how {
	case wipe:
		m.disk = w.emptyDisk()
	case oldDisk:
		m.disk = m.oldDisk.Crash(nil)
	}
	return func() {
		if m.off--; m.off == 0 {
			w.boot(m)
		}
	}
}

// requests spells out a fault for the API, where a zero in the script stands for all.
func (w *world) requests(f *fault) (all []api.Fault) {
	or := func(one, count int) (all []int) {
		for i := 1; i <= count; i++ {
			if one == 0 || one == i {
				all = append(all, i)
			}
		}
		return all
	}
	request := api.Fault{Type: string(f.kind), Seconds: f.length.Seconds(), Turbine: f.turbine}
	if f.kind == stallRule {
		for _, request.Rule = range or(f.rule, len(w.rules)) {
			all = append(all, request)
		}
		return all
	}
	for _, request.Component = range components {
		for _, request.Turbine = range or(f.turbine, w.turbines) {
			if f.component == "" || f.component == request.Component {
				all = append(all, request)
			}
		}
	}
	return all
}

// mustBeValid keeps a fault from going unplayed because its request is wrong.
func (w *world) mustBeValid(err error) {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusBadRequest {
		w.Errorf("the script's request is refused: %v", err)
	}
}

// insist does what an operator would: it tries until the request is taken.
func (w *world) insist(request func() error) {
	w.work.Go(func() {
		for tries := 0; w.ctx.Err() == nil && tries < 150; tries++ {
			err := request()
			if err == nil {
				return
			}
			w.mustBeValid(err)
			w.log.of("script").Info("a request has failed", "error", err)
			time.Sleep(2 * time.Second)
		}
	})
}

// addKind gives every turbine a new component, for which no gateway sends anything.
func (w *world) addKind() error {
	cat, err := w.groups[0].api.Catalog(w.ctx)
	if err != nil {
		return err
	}
	id := sample.KindID(len(cat.Kinds))
	name := "spare " + string(rune('a'+id%26))
	cat.Kinds = append(cat.Kinds, catalog.Kind{ID: id, Name: name + " load", Component: name, Count: 1, Unit: "kN", Hz: 10, Max: 100})
	cat.Models[0].Kinds = append(cat.Models[0].Kinds, id)
	_, err = w.groups[0].api.SetCatalog(w.ctx, cat)
	return err
}
