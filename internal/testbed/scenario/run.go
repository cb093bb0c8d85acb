package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Run is one playing of a story.
type Run struct {
	// Record grows during Play. Read it afterwards, or all but its Feed in Observe.
	Record *record.Run
	Layout *launch.Layout
	HQ     *client.API
	// Say, if set, is told of each step in plain words.
	Say func(format string, args ...any)
	// Observe, if set, is called every second during Play with the alerts so far.
	Observe func(ctx context.Context, alerts []*record.Alert)
	// Profiles, if set, is a folder for the processor and heap profiles of the edges and headquarters.
	Profiles string
	// Overtime is how long after its story's end the run waits for records.
	Overtime time.Duration

	cluster *launch.Cluster // Nil if the nodes were started by hand, on their hosts.
	mu      sync.Mutex      // Guards Record and heard during Play.
	// heard is the feeds' batches, which are joined only at the end. Growing one long slice
	// holds up the garbage collector, and with it every watcher, for a second.
	heard [][]record.Sighting
}

// fleetOf gives a fleet the shape that a story needs.
func fleetOf(s *story.Story, f launch.Fleet) launch.Fleet {
	f.Seed, f.HQ, f.Farms, f.Edges, f.Turbines, f.AllFast, f.HoldMB = s.Seed, s.HQ, s.Farms, s.Edges, s.Turbines, s.AllFast, s.HoldMB
	f.Wiring, f.Sensors, f.Twin, f.EdgeCores = s.Wiring, s.Sensors, s.Twin, s.EdgeCores
	for _, site := range s.Sites {
		f.Sites = append(f.Sites, launch.Site(site))
	}
	for _, fault := range s.Faults {
		f.PowerSwitches = f.PowerSwitches || fault.Unsynced
		f.Faults = f.Faults || throughAPI(fault.Type)
		f.Relays = f.Relays || fault.Type == story.CutOff && len(f.Place) == 0
	}
	return f
}

// Start starts a cluster for the record's story on this machine, in an empty folder, from
// the windsnap program at that path. The caller stops the run.
func Start(ctx context.Context, rec *record.Run, dir, program string) (*Run, error) {
	layout, err := launch.Prepare(dir, fleetOf(rec.Story, launch.Default()))
	if err != nil {
		return nil, err
	}
	layout.Engine = rec.Engine
	r, err := newRun(rec, layout)
	if err != nil {
		layout.Release()
		return nil, err
	}
	if r.cluster, err = launch.Start(ctx, layout, program, ""); err != nil {
		return nil, err
	}
	return r, nil
}

func newRun(rec *record.Run, layout *launch.Layout) (*Run, error) {
	hq, err := layout.API(layout.Find(launch.HQ, 0)...)
	return &Run{Record: rec, Layout: layout, HQ: hq, Overtime: UsualOvertime}, err
}

// Context returns a context that also ends if one of the run's own nodes stops by itself.
func (r *Run) Context(ctx context.Context) context.Context {
	if r.cluster == nil {
		return ctx
	}
	return r.cluster.Context()
}

// Stop stops the nodes that Start started.
func (r *Run) Stop() {
	r.HQ.Close()
	if r.cluster != nil {
		r.cluster.Stop()
	}
}

func (r *Run) say(format string, args ...any) {
	if r.Say != nil {
		r.Say(format, args...)
	}
}

// Play puts the rules in force, plays the story, and returns once every alert has ended
// or its time is up. The record is saved however that went.
func (r *Run) Play(ctx context.Context) error {
	ctx = r.Context(ctx)
	err := r.setUp(ctx)
	if err == nil {
		r.compareClocks(ctx)
		err = r.play(ctx)
		r.compareClocks(ctx)
	}
	if err == nil {
		err = r.gather(ctx)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return errors.Join(err, r.Record.Save(r.Layout.Dir))
}

func (r *Run) setUp(ctx context.Context) error {
	if err := r.Layout.LoadCatalog(ctx); err != nil {
		return err
	}
	r.say("Headquarters is up, and has the catalogue.")
	if err := r.Layout.DeclareTwins(ctx); err != nil && r.Layout.Engine != "" {
		r.say("That engine takes no declaration of twins, and runs without: %v", err)
	} else if err != nil {
		return err
	}
	if err := r.addRules(ctx, false); err != nil {
		return err
	}
	r.say("Every edge is up, and has the rules.")
	return nil
}

// begin starts the generators, and fixes the story's origin.
func (r *Run) begin(ctx context.Context) error {
	if r.cluster == nil {
		if late := time.Since(r.Record.Origin); late > 0 {
			return fmt.Errorf("the story should have begun %v ago: prepare it again, with a later start", late.Round(time.Second))
		}
		return nil
	}
	// At full size the generators run in real time from the start, so that the story meets
	// a farm in its steady state. A small run sends that much of the past instead, unless it has
	// field gateways: a backlog on those is a story of its own.
	const lead = time.Duration(story.Lead)
	now := time.Now()
	if r.Record.Story.Wiring.IsRead() {
		now = now.Add(15 * time.Second) // By then, every owner and standby has connected.
	} else if r.Record.Story.Small && r.Record.Story.Wiring != sim.Site {
		return r.beginAfterHistory(ctx, now.Add(-lead))
	}
	r.Record.Schedule(now, now.Add(lead))
	return r.generate(now, r.Record.Script)
}

// linkOf returns a farm's link, from 1, when no fault is in force. Its handovers count from the story's
// origin, so that a seed meets the same rates in every run. A link on another host can't be told of that.
func linkOf(rec *record.Run, l *launch.Layout, farm, number int) link.Conditions {
	c := l.Fleet.Site(farm).Links()[number-1]
	if c.Handovers.Every > 0 && !rec.OnHosts {
		c.Handovers.Epoch = rec.Origin.UnixNano()
	}
	return c
}

func (r *Run) timeHandovers(ctx context.Context) error {
	for _, n := range r.Layout.Find(launch.Satellite, 0) {
		if c := linkOf(r.Record, r.Layout, n.Farm, n.Number); c.Handovers.Epoch != 0 {
			if err := n.Control().Set(ctx, c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Run) generate(start time.Time, script []sim.Event) error {
	if err := r.Layout.SetScript(start, script); err != nil {
		return err
	}
	return r.cluster.StartGenerators()
}

// beginAfterHistory schedules the story once the farms have taken in all since start.
// On a busy machine that takes long, and a source that died meanwhile would take its backlog with it.
func (r *Run) beginAfterHistory(ctx context.Context, start time.Time) error {
	if err := r.generate(start, nil); err != nil {
		return err
	}
	if err := r.cluster.AwaitData(ctx); err != nil {
		return err
	}
	r.Record.Schedule(start, time.Now().Add(2*time.Second))
	for _, e := range r.Record.Script {
		if err := r.cluster.Inject(e); err != nil {
			return err
		}
	}
	return r.Layout.SetScript(start, r.Record.Script) // For a generator that is started again.
}

// addRules adds the story's reference rules, or its others, and waits until every edge has them.
func (r *Run) addRules(ctx context.Context, reference bool) error {
	var added []record.Rule
	for _, rule := range r.Record.Story.Rules {
		if rule.Reference != reference {
			continue
		}
		at := time.Now()
		got, err := r.HQ.AddRule(ctx, api.RuleRequest{Name: rule.Name, Text: rule.Text, Confirm: true})
		if refusal, ok := errors.AsType[*api.Error](err); ok && reference && refusal.Code == api.CodeRuleRefused {
			r.say("Left out %q: %s", rule.Text, refusal.Message)
			continue
		} else if err != nil {
			return fmt.Errorf("add the rule %q: %w", rule.Text, err)
		}
		added = append(added, record.Rule{Rule: got, Class: rule.Class, Added: at})
	}
	if len(added) == 0 {
		return nil
	}
	err := r.Layout.AwaitConfig(ctx)
	for i := range added {
		added[i].InForce = time.Now()
	}
	r.note(func(rec *record.Run) { rec.Rules = append(rec.Rules, added...) })
	return err
}

// readCoverage keeps each rule's as it finally is. Without it, no silence is excused for having been put off.
func (r *Run) readCoverage(ctx context.Context) {
	rules, err := r.HQ.Rules(ctx)
	if err != nil {
		r.say("The rules' coverage can't be had: %v", err)
	}
	r.note(func(rec *record.Run) {
		rec.Rules = slices.Clone(rec.Rules)
		for _, rule := range rules {
			if i := slices.IndexFunc(rec.Rules, func(own record.Rule) bool { return own.ID == rule.ID }); i >= 0 {
				rec.Rules[i].Coverage = rule.Coverage
			}
		}
	})
}

// note changes or reads the record during Play.
func (r *Run) note(do func(*record.Run)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do(r.Record)
}

func (r *Run) play(ctx context.Context) error {
	ctx, done := context.WithCancel(ctx)
	defer done()
	group, ctx := errgroup.WithContext(ctx)
	background := func(work func() error) {
		group.Go(func() error {
			if err := work(); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	for _, n := range r.watched() {
		background(func() error { return r.watch(ctx, n) })
	}
	// The feeds come first, since the history can raise an alert that is saved before the story begins.
	for _, step := range []func(context.Context) error{r.begin, r.timeHandovers} {
		if err := step(ctx); err != nil {
			done()
			return errors.Join(group.Wait(), err)
		}
	}
	for _, n := range r.Layout.Find(launch.HQ, 0) {
		background(func() error { return r.pollHealth(ctx, n) })
	}
	if r.Profiles != "" {
		for _, n := range slices.Concat(r.Layout.Find(launch.HQ, 0), r.Layout.Find(launch.Edge, 0)) {
			background(func() error { return r.keepProfiles(ctx, n) })
		}
	}
	for _, f := range r.Record.Story.Faults {
		background(func() error { return r.strike(ctx, f) })
	}
	for reader := range r.Record.Story.Readers {
		background(func() error { return r.read(ctx, reader) })
	}
	background(func() error {
		if r.cluster != nil {
			if err := r.cluster.AwaitData(ctx); err != nil {
				return err
			}
			r.say("The generators are sending.")
		}
		// A new rule reads some history, and must find no silence there.
		if err := sleepUntil(ctx, r.Record.Start.Add(38*time.Second)); err != nil {
			return err
		}
		return r.addRules(ctx, true)
	})
	group.Go(func() error {
		defer done()
		if err := r.awaitEnd(ctx); err != nil {
			return err
		}
		r.readCoverage(ctx)
		return nil
	})
	err := group.Wait()
	r.Record.Ended = time.Now()
	r.Record.Feed, r.heard = slices.Concat(r.heard...), nil
	return err
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
