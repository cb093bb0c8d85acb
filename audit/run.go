package main

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/gateway"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
	"github.com/windsnap/windsnap/audit/watch"
	"github.com/windsnap/windsnap/client"
)

// run is one story, played on one cluster.
type run struct {
	story   *story.Story
	cluster *cluster.Cluster
	hq      *client.API
	record  *record.Record
	feeds   watch.Feeds
	library *watch.Library
	office  *office // Only with story.Features.
}

// play starts a cluster, plays the seed's story on it, and returns what the clients saw.
func play(ctx context.Context, o options) (*record.Record, error) {
	s, err := story.Draw(o.seed, o.story, o.variant)
	if err != nil {
		return nil, err
	}
	c, err := cluster.Start(ctx, o.program, o.dir, story.HQMachines, story.Edges, story.BatchTurbines)
	if err != nil {
		return nil, err
	}
	defer c.Stop()
	r := &run{story: s, cluster: c, record: &record.Record{Seed: o.seed, Story: s.Name}}
	err = r.playOn(c.Alive, o)
	return r.record, cmp.Or(context.Cause(c.Alive), err)
}

func (r *run) playOn(ctx context.Context, o options) (err error) {
	r.hq, err = r.cluster.Client(r.cluster.HQ...)
	if err != nil {
		return err
	}
	farm, err := r.setUp(ctx, o.ballast)
	if err != nil {
		return err
	}
	r.library = watch.NewLibrary(r.record.Rules)
	if r.story.Features {
		if r.office, err = r.openOffice(ctx); err != nil {
			return err
		}
		defer r.office.close()
	}
	if err := r.perform(ctx, farm, record.Time(o.quiet)); err != nil {
		return err
	}
	r.record.Downloads = r.library.Downloads
	if o.events {
		if err := r.readEvents(ctx); err != nil {
			return err
		}
	}
	return r.crashAndReadAgain(ctx, o)
}

// perform runs the gateways, people and faults, until the cluster has no more to say.
func (r *run) perform(ctx context.Context, farm gateway.Farm, quiet record.Time) error {
	rec := r.record
	rec.Start = (record.Now()/record.Tick + 5) * record.Tick
	group, working := errgroup.WithContext(ctx)
	clients, stopClients := context.WithCancel(working)
	defer stopClients()

	rec.Gateways = make([]*record.Gateway, len(r.story.Turbines))
	for i, t := range r.story.Turbines {
		group.Go(func() (err error) {
			rec.Gateways[i], err = gateway.Run(clients, farm, t, rec.Start)
			return err
		})
	}
	rec.Devices = make([]*record.Device, len(r.story.Devices))
	for i, d := range r.story.Devices {
		group.Go(func() (err error) {
			rec.Devices[i], err = gateway.Answer(clients, farm, d, rec.Start)
			return err
		})
	}
	var people sync.WaitGroup
	defer people.Wait()
	machines := slices.Concat(r.cluster.HQ, r.cluster.Edges)
	for _, m := range machines {
		people.Go(func() { r.feeds.Follow(clients, m) })
	}
	people.Go(func() { rec.Stall = longestStall(clients) })
	people.Go(func() {
		shift, end := context.WithDeadline(clients, r.at(story.Length).UTC())
		defer end()
		rec.Acks = watch.Operate(shift, &r.feeds, machines)
	})
	if r.office != nil {
		people.Go(func() { r.office.work(clients, &r.feeds, r.at(story.Length)) })
	}
	var librarian sync.WaitGroup
	librarian.Go(func() { r.library.Keep(clients, r.hq, &r.feeds) })

	group.Go(func() error {
		defer stopClients()
		if err := r.suffer(working); err != nil {
			return err
		}
		if err := r.awaitSettings(working); err != nil {
			return err
		}
		return r.settle(working, quiet)
	})
	err := group.Wait()
	librarian.Wait()
	if err != nil {
		return err
	}
	for _, list := range rec.Lists {
		for _, alert := range list.Alerts {
			r.library.Want(alert)
		}
	}
	if r.office != nil {
		for _, linked := range rec.Features.Linked {
			r.library.Want(record.Alert{ID: linked.ID, Revision: linked.Revision})
		}
	}
	r.library.Fetch(ctx, r.hq)
	return nil
}

func (r *run) at(tick int) record.Time { return r.record.Start + record.Time(tick)*record.Tick }

// suffer applies the story's faults, and returns when the story is over.
func (r *run) suffer(ctx context.Context) error {
	faults := make([]record.Fault, len(r.story.Faults))
	group, ctx := errgroup.WithContext(ctx)
	for i, planned := range r.story.Faults {
		f := record.Fault{Type: planned.Type, Machines: planned.Machines, Turbine: planned.Turbine, Component: planned.Component, Power: planned.Power, Cores: planned.Cores, From: r.at(planned.From)}
		if planned.To != 0 {
			f.To = r.at(planned.To)
		}
		group.Go(func() (err error) {
			faults[i], err = r.cluster.Suffer(ctx, f)
			return err
		})
	}
	group.Go(func() error { return record.SleepUntil(ctx, r.at(story.Length)) })
	err := group.Wait()
	r.record.Faults = append(faults, r.gatewayFaults()...)
	slices.SortFunc(r.record.Faults, func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	return err
}

// gatewayFaults lists the faults that the gateways play themselves.
func (r *run) gatewayFaults() []record.Fault {
	var faults []record.Fault
	for _, t := range r.story.Turbines {
		what, span := record.GatewayCut, t.CutOff
		switch {
		case t.Reboots:
			what, span = record.Reboot, t.Silent
		case t.Silent.To != 0:
			what, span = record.Silence, t.Silent
		}
		if span.To != 0 {
			faults = append(faults, record.Fault{Type: what, Turbine: t.Number, From: r.at(span.From) + t.Phase, To: r.at(span.To) + t.Phase})
		}
	}
	return faults
}

// settle waits until every alert has a record and a final standing, and the feeds have been
// quiet for a while; or else until promise 3's five minutes are over. Then it takes the last answers.
func (r *run) settle(ctx context.Context, quiet record.Time) error {
	healed := record.Now()
	deadline := healed + 305*record.Second
	for record.Sleep(ctx, record.Second) && record.Now() < deadline {
		sightings, _ := r.feeds.Seen()
		lastNews := healed
		if len(sightings) > 0 {
			lastNews = max(healed, sightings[len(sightings)-1].At)
		}
		if record.Now()-lastNews >= quiet && allEnded(sightings) && record.Now() > revisionsDue(sightings) && r.linkedHaveEnded(ctx) {
			break
		}
	}
	rec := r.record
	rec.Sightings, rec.Heartbeats = r.feeds.Seen()
	rec.End = record.Now()
	var err error
	rec.Lists, err = lists(ctx, r.cluster.HQ)
	if err == nil {
		err = cluster.Persist(ctx, func() error { return r.readCoverage(ctx) })
	}
	if err != nil || r.office == nil {
		return err
	}
	return r.readFeatures(ctx)
}

func (r *run) readCoverage(ctx context.Context) error {
	rules, err := r.hq.Rules(ctx)
	for _, rule := range rules {
		i := slices.IndexFunc(r.record.Rules, func(own record.Rule) bool { return own.ID == rule.ID })
		if i >= 0 && rule.Coverage != nil && len(rule.Coverage.Farms) > 0 {
			r.record.Rules[i].Unjudged = rule.Coverage.Farms[0].Unjudged
		}
	}
	return err
}

// revisionsDue returns when no partial record can still be waiting out the pause that docs/snapshots.md puts before its next revision.
func revisionsDue(sightings []record.Sighting) (due record.Time) {
	isSeen := map[string]bool{}
	for _, s := range slices.Backward(sightings) {
		if !record.IsHQ(s.Machine) || isSeen[s.Alert.ID] {
			continue
		}
		if isSeen[s.Alert.ID] = true; s.Alert.State == api.Partial {
			due = max(due, s.At+untilRevised(s.Alert.Revision))
		}
	}
	return due
}

func untilRevised(revision int) record.Time {
	const firstPause, toSave = 15 * record.Second, 5 * record.Second
	return firstPause<<min(max(revision-1, 0), 7) + toSave
}

// allEnded reports whether headquarters now shows every alert as saved, and not provisional.
func allEnded(sightings []record.Sighting) bool {
	ended := map[string]bool{}
	for _, s := range sightings {
		_, isKnown := ended[s.Alert.ID]
		if record.IsHQ(s.Machine) || !isKnown {
			ended[s.Alert.ID] = record.IsHQ(s.Machine) && s.Alert.Saved() && s.Alert.Standing != api.Provisional
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(ended)), false)
}

func lists(ctx context.Context, machines []*cluster.Machine) ([]record.List, error) {
	all := make([]record.List, len(machines))
	for i, m := range machines {
		err := cluster.Persist(ctx, func() (err error) {
			all[i], err = watch.List(ctx, m)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// crashAndReadAgain cuts every machine's power, brings back all of headquarters but one machine, and
// asks for everything again. The farm stays down, so it can't fill in what headquarters lost.
func (r *run) crashAndReadAgain(ctx context.Context, o options) error {
	c := r.cluster
	lost := int(r.record.Seed % story.HQMachines)
	survivors := slices.Delete(slices.Clone(c.HQ), lost, lost+1)
	running := cluster.Names(slices.Concat(c.HQ, c.Edges))
	for _, f := range r.record.Faults {
		if f.To == 0 {
			running = slices.DeleteFunc(running, func(name string) bool { return slices.Contains(f.Machines, name) })
		}
	}
	if err := errors.Join(c.Do("power-off", running...), c.Do("restart", cluster.Names(survivors)...)); err != nil {
		return err
	}
	hq, err := c.Client(survivors...)
	if err != nil {
		return err
	}
	if err := cluster.Persist(ctx, func() error { return answersReady(ctx, hq) }); err != nil {
		return err
	}
	r.record.AfterCrash, err = lists(ctx, survivors)
	r.library.FetchAgain(ctx, hq)
	if err != nil || r.office == nil {
		return err
	}
	return r.readCase(ctx, hq, o)
}

func answersReady(ctx context.Context, hq *client.API) error {
	limited, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return hq.WaitReady(limited)
}

// longestStall measures how late the audit's own timers are, which shows an overloaded computer.
func longestStall(ctx context.Context) record.Time {
	var longest record.Time
	for due := record.Now(); record.SleepUntil(ctx, due) == nil; due = record.Now() + 20*record.Millisecond {
		longest = max(longest, record.Now()-due)
	}
	return longest
}
