package simulation

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The million seeds from firstOfImports on import sheets among their faults. Of each eight, two have any story and the whole audit, while
// sensors move between components. Two have turbines that edges read. In the other four, counts and models change too.
const firstOfImports = 77_000_000

// From firstOfReconnects on, imports also add and remove a sensor that edges read, so that they connect again.
const firstOfReconnects = 77_900_000

func TestSensorsGoOnThroughImportsAndFaults(t *testing.T) {
	allowed, err := parseKinds("")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{0, 2, 3, 4, 5, 6, 900_002, 900_003} {
		t.Run(fmt.Sprint(firstOfImports+seed), func(t *testing.T) { playImports(t, firstOfImports+seed, allowed) })
	}
}

func playImports(t *testing.T, seed uint64, allowed []kind) {
	switch seed % 8 / 2 {
	case 0:
		playMoves(t, draw(seed, allowed))
	case 1:
		playReadingWithImports(t, seed)
	default:
		playRefits(t, seed, allowed)
	}
}

// importAt has an admin change the sheets at some time. The importer decides the ids. Imports keep their order.
func (r *run) importAt(at sample.Time, what string, change func(*catalog.Catalog), after <-chan struct{}) <-chan struct{} {
	done := make(chan struct{})
	r.at(at, func() {
		r.insist(func() error {
			if after != nil {
				select {
				case <-after:
				case <-r.ctx.Done():
					return nil
				}
			}
			hq := r.groups[0].api
			cat, err := hq.Catalog(r.ctx)
			if err != nil {
				return err
			}
			change(cat)
			if _, err = hq.ImportCatalog(r.ctx, api.CatalogImport{Sensors: cat.SensorSheet(), Layout: cat.LayoutSheet()}); err == nil {
				r.Logf("%7.3f s: an import %s", r.now().Seconds(), what)
				close(done)
			}
			return err
		})
	})
	return done
}

// importTimes are mostly near the faults and anomalies.
func (d *drawer) importTimes() (times []sample.Time) {
	for range 2 + d.IntN(4) {
		at := d.moment()
		if len(d.faults) > 0 && d.IntN(2) == 0 {
			f := pick(d, d.faults...)
			at = max(milli, f.at+pick(d, 0, min(f.length, minute))+d.between(-2*second, 2*second))
		}
		times = append(times, at)
	}
	slices.Sort(times)
	return times
}

// kindOf returns the kind of some name that a turbine has.
func kindOf(cat *catalog.Catalog, turbine int, name string) *catalog.Kind {
	kinds := cat.Models[cat.Farms[0].Turbine(turbine).Model].Kinds
	return &cat.Kinds[kinds[slices.IndexFunc(kinds, func(id sample.KindID) bool { return cat.Kinds[id].Name == name })]]
}

// giveOwnRows gives the last turbine another model, if it has not, and that its own rows for some sensors.
func giveOwnRows(cat *catalog.Catalog, names ...string) {
	last := &cat.Farms[0].Turbines[len(cat.Farms[0].Turbines)-1]
	if last.Model == cat.Farms[0].Turbines[0].Model {
		cat.Models, last.Model = append(cat.Models, catalog.Model{Name: "other", Kinds: slices.Clone(cat.Models[last.Model].Kinds)}), len(cat.Models)
	}
	for _, name := range names {
		if own := *kindOf(cat, last.ID, name); own.ID == kindOf(cat, 1, name).ID {
			kinds := slices.DeleteFunc(cat.Models[last.Model].Kinds, func(id sample.KindID) bool { return id == own.ID })
			own.ID = sample.KindID(len(cat.Kinds))
			cat.Kinds, cat.Models[last.Model].Kinds = append(cat.Kinds, own), append(kinds, own.ID)
		}
	}
}

// swapModel gives turbine 2 of three the model that it has not, if there are two.
func swapModel(cat *catalog.Catalog) {
	t := cat.Farms[0].Turbines
	t[1].Model = t[0].Model + t[2].Model - t[1].Model
}

// playMoves gives sensors other components. That changes no id and no value, so the audit of one catalogue must hold.
func playMoves(t *testing.T, s *script) {
	d := &drawer{script: s, Rand: rand.New(rand.NewPCG(s.seed, 7))}
	for _, e := range s.events {
		d.moments = append(d.moments, e.At)
	}
	play(t, s, func(r *run) {
		for _, at := range d.importTimes() {
			name, to := pick(d, "slip ring temp", "power", "wind speed", "nacelle temp"), pick(d, "generator", "grid", "weather", "nacelle", "hub")
			r.reimport(at, func(cat *catalog.Catalog) { kindOf(cat, 1, name).Component = to })
		}
	}, nil)
}

// playReadingWithImports gives the door no new id, which would end its alerts.
func playReadingWithImports(t *testing.T, seed uint64) {
	playReadingWith(t, seed, func(r *readRun) {
		d := &drawer{script: r.script, Rand: rand.New(rand.NewPCG(seed, 7))}
		for _, open := range r.open {
			d.moments = append(d.moments, open.From)
		}
		var last <-chan struct{}
		for _, at := range d.importTimes() {
			name, to := pick(d, controllerSensors...), pick(d, "hub", "tower", "general")
			switch way := d.IntN(3); {
			case seed >= firstOfReconnects && d.IntN(3) > 0:
				last = r.importAt(at, "adds or removes the spare", toggleSpare, last)
			case way == 0:
				last = r.importAt(at, "moves the "+name, func(cat *catalog.Catalog) { kindOf(cat, 1, name).Component = to }, last)
			default:
				last = r.importAt(at, "swaps turbine 2's model", func(cat *catalog.Catalog) { giveOwnRows(cat, "meter", "fan"); swapModel(cat) }, last)
			}
		}
	})
}

// toggleSpare gives every model a switch like the door, or takes that away.
func toggleSpare(cat *catalog.Catalog) {
	isSpare := func(id sample.KindID) bool { return cat.Kinds[id].Name == spareName }
	spare, had := *kindOf(cat, 1, "door"), slices.ContainsFunc(cat.InUse(), isSpare)
	spare.ID, spare.Name = sample.KindID(len(cat.Kinds)), spareName
	if len(spare.Nodes) > 0 {
		spare.Nodes = []string{"i=4"}
	} else {
		spare.Registers = slices.Clone(spare.Registers)
		spare.Registers[0].Address += 2
	}
	cat.Kinds = append(cat.Kinds, spare)
	for i := range cat.Models {
		if m := &cat.Models[i]; had {
			m.Kinds = slices.DeleteFunc(m.Kinds, isSpare)
		} else {
			m.Kinds = append(m.Kinds, spare.ID)
		}
	}
}

const (
	bearings = "gearbox bearing temp"
	// fewestBearings never leave the set.
	fewestBearings = 2
)

// These rules' alerts are their turbines', whatever ids their sensors have.
var refitRules = []rule{
	{"a window", "read " + bearings + " 1 | group by turbine | rolling min 8s | alert if above 120 | snapshot everything",
		sim.Event{Type: sim.Step, Kind: bearings, Sensor: 1, Value: 150, For: 20 * second}},
	{"a hold", "read nacelle temp | only while " + switchName + " above 0 | group by turbine | alert if above 70 for 10s | snapshot everything",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 20 * second}},
}

// refitStory has one fault at a time, and none that costs a sample.
func (d *drawer) refitStory(allowed []kind) {
	d.hq, d.farms, d.edges, d.turbines = 1, 1, pick(d, 3, 3, 4), 3
	d.kinds = slices.DeleteFunc([]kind{severalGateways, backlogs}, func(kind) bool { return d.IntN(2) == 0 })
	spoken := slices.DeleteFunc(slices.Clone(allowed), func(k kind) bool { return !isProtocol(k) })
	d.layOut(spoken)
	own := d.habit(slices.DeleteFunc(append(spoken, kind(line)), func(k kind) bool { return k == kind(sparkplug) }))
	own.components, own.steady = []string{tapComponent}, true
	d.gateways, d.taps = append(d.gateways, own), []tap{{-minute, 1}, {d.between(second, busy), 2}}
	for _, r := range refitRules {
		d.addRule(r)
	}
	d.rules = append(d.rules, silent)
	for at := d.between(0, busy); at < busy; at += d.between(25*second, busy) {
		d.add(fault{kind: pick(d, kill, powerOff, pause, isolate), at: at, length: d.between(300*milli, 9*second), farm: 1, machine: 1 + d.IntN(d.edges)})
	}
	if d.has(backlogs) {
		m := d.someGateway(sim.Outage)
		m.For = d.between(second, 8*second)
		d.mishaps = append(d.mishaps, m)
	}
	d.sync = pick(d, 0, 10*time.Millisecond, 200*time.Millisecond)
}

func (d *drawer) refit() (what string, change func(*catalog.Catalog)) {
	name, turbine := pick(d, bearings, "nacelle temp", switchName, "wind speed"), pick(d, 1, 3)
	switch d.IntN(5) {
	case 0:
		to := pick(d, append([]string{"hub"}, components...)...)
		return fmt.Sprintf("moves turbine %d's %s to the %s", turbine, name, to), func(cat *catalog.Catalog) { kindOf(cat, turbine, name).Component = to }
	case 1, 2:
		count := fewestBearings + d.IntN(5)
		return fmt.Sprintf("gives turbine %d %d bearings", turbine, count), func(cat *catalog.Catalog) { kindOf(cat, turbine, bearings).Count = count }
	case 3:
		return "splits the row of " + name, func(cat *catalog.Catalog) { giveOwnRows(cat, name) }
	}
	return "splits the row of " + name + ", and swaps turbine 2's model", func(cat *catalog.Catalog) { giveOwnRows(cat, name); swapModel(cat) }
}

// playRefits wants the alerts of an offline run, and every sample of each sensor that stays, in every record.
func playRefits(t *testing.T, seed uint64, allowed []kind) {
	d := &drawer{script: &script{seed: seed}, Rand: rand.New(rand.NewPCG(seed, 0))}
	d.refitStory(allowed)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, finish := newRun(t, d.script)
		defer finish()
		r.build()
		r.configure()
		var last <-chan struct{}
		for _, at := range d.importTimes() {
			what, change := d.refit()
			last = r.importAt(at, what, change, last)
		}
		r.perform()
		r.sleepUntil(max(r.now()+10*second, 2*busy))
		r.ask(0, api.SnapshotRequest{Turbines: []int{1, 2, 3}, At: api.Time(r.origin), BeforeSeconds: new(0.0), AfterSeconds: new(110.0)})
		r.sleepUntil(r.now() + minute)
		r.violated(r.auditRefits())
	})
}

func (r *run) auditRefits() []string {
	var err error
	r.listed, err = r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	slices.Reverse(r.listed)
	r.alerts = slices.DeleteFunc(slices.Clone(r.listed), func(a api.Alert) bool { return !stands(a) })
	cat, err := r.groups[0].api.Catalog(r.ctx)
	r.check(err)
	a, all := r.newAudit(), []*record{}
	a.checkFeeds()
	a.fetchUnjudged()
	byHand, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{ByHand: true})
	r.check(err)
	if asked := slices.DeleteFunc(slices.Clone(byHand), func(a api.Alert) bool { return a.ByHand.By == records.ByWindsnap }); len(asked) != 1 {
		r.Fatalf("headquarters has these snapshots by hand: %+v", asked)
	}
	for _, alert := range append(byHand, r.listed...) {
		rec, err := r.download(alert.ID, 0)
		r.check(err)
		all = append(all, rec.underFirstIDs(cat, r.whole))
	}
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	for _, rec := range all {
		a.identify(rec)
		for _, part := range rec.Raw {
			for _, s := range slices.DeleteFunc(a.sensorsOf(part), func(s *sensor) bool { return mayLeave(s.kind, s.Sensor) }) {
				a.checkKept(rec, s, spanOf(part.Span))
			}
		}
		for _, m := range rec.Missing {
			if m.Stream.Step > 0 || !mayLeave(&r.whole.Kinds[m.Stream.Kind], m.Stream.Sensor) {
				a.failIn(rec, "promise 4, partial", "lacks %v from %s: %s", m.Stream, a.relative(spanOf(m.Span)), m.Reason)
			}
		}
	}
	for _, s := range a.sent.sensors {
		for _, x := range s.readings {
			if mayLeave(s.kind, s.Sensor) { // MQTT acknowledges what the farm refuses.
				x.acked = 0
			}
		}
	}
	a.checkAlerts()
	for _, refusal := range a.sent.refusals {
		if !ofALeaver.MatchString(refusal) || strings.Contains(ofALeaver.ReplaceAllString(refusal, ""), `name or tag \"`) {
			a.fail("promise 10, refused: %s", refusal)
		}
	}
	return a.violations
}

var ofALeaver = regexp.MustCompile(`name or tag \\?"gearbox.bearing.temp.[3-6]`)

func mayLeave(k *catalog.Kind, sensor int) bool { return k.Name == bearings && sensor > fewestBearings }

// underFirstIDs gives a record's raw streams the ids that their sensors had before any import.
func (rec *record) underFirstIDs(cat, first *catalog.Catalog) *record {
	firstID := func(kind int) int { return int(kindOf(first, 1, cat.Kinds[kind].Name).ID) }
	samples := map[api.Stream][]api.Sample{}
	for stream, list := range rec.samples {
		if stream.Step == 0 {
			stream.Kind = firstID(stream.Kind)
			for i := range list {
				list[i].Stream = stream
			}
			samples[stream] = list
		}
	}
	rec.samples = samples
	for i := range rec.Missing {
		if m := &rec.Missing[i]; m.Stream.Step == 0 {
			m.Stream.Kind = firstID(m.Stream.Kind)
		}
	}
	for _, part := range rec.Raw {
		for i, kind := range part.Kinds {
			if slices.ContainsFunc(first.InUse(), func(id sample.KindID) bool { return first.Kinds[id].Name == cat.Kinds[kind].Name }) {
				part.Kinds[i] = firstID(kind)
			}
		}
	}
	return rec
}
