package promise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The promises, by their numbers.
const (
	OneID = iota + 1
	SavedMeansAcknowledged
	EveryAlertEnds
	PartialIsTrue
	NoMissingCause
	Contiguous
	AlertingComesFirst
	AlertsAreRight
	StormsMerge
	AcknowledgedMeansKept
	MarkersFixTheCut
	WhatIsShownIsTrue
)

const second = sample.Second

// Headquarters is the part of one machine's API that the check uses. A *client.API is one.
type Headquarters interface {
	Alerts(ctx context.Context, s client.AlertSearch) ([]api.Alert, error)
	Picture(ctx context.Context, alert string, revision int) (api.Picture, error)
	OpenSamples(ctx context.Context, r client.SampleRequest, format string) (io.ReadCloser, error)
}

// Report is what a check found, and how much it looked at.
type Report struct {
	// Violations has at most one of each sort for an alert or a snapshot.
	Violations []record.Violation
	// Raw counts the snapshots' samples that were compared with those sent, Derived the
	// samples that were recomputed, and Expected the alerts that the rules should raise.
	Raw, Derived, Expected int64
	// Lost counts the acknowledged samples that a snapshot ended without.
	Lost int64
}

// rule is a rule of the run, and what it means.
type rule struct {
	*record.Rule
	plan *plan.Plan
}

// alert is all that is known of one alert.
type alert struct {
	*record.Alert
	rule      *rule
	sightings []*record.Sighting
	// picture is headquarters' last word, or nil if it has no such alert. It loses its bulk as that is checked.
	picture       *api.Picture
	lacksOnlyTime bool
	// revised is set if headquarters has saved a later record since it listed the alert.
	revised *api.Alert
}

func (a *alert) time() sample.Time { return sample.Time(a.Time) }

func (a *alert) String() string {
	place := api.Stream{Farm: a.Farm, Key: a.Key}
	return fmt.Sprintf("alert %s (%s, %v, %s)", a.ID, a.rule.Name, place, clock(a.time()))
}

type checker struct {
	rec    *record.Run
	model  *sim.Model
	cat    *catalog.Catalog
	rules  map[int]*rule
	alerts []*alert
	sent   map[batch]sample.Time
	// acknowledged has the times for which each gateway was told that its samples are taken.
	acknowledged map[gateway]sample.Spans
	changes      sync.Map // The times of a report-on-change stream's samples, by stream.
	// starts has where each rule began to read on each farm, and withoutBacklogs what needsBacklog has worked out.
	starts          map[partition]sample.Time
	withoutBacklogs sync.Map

	raw, derived, expected atomic.Int64
	progress               *Progress

	mu         sync.Mutex
	violations map[[2]string]record.Violation
	saved      map[group]sample.Spans      // The raw data that any snapshot holds.
	lost       map[api.Stream]sample.Spans // Acknowledged, and missing for good.
}

// Progress counts what a check has done so far. It can be read while the check runs.
type Progress struct {
	// Judged counts the alerts that have been held against their samples.
	Judged atomic.Int64
}

// Check checks a run that has been played. The machines take turns at answering, and each
// must list every alert. An error means that the check could not be made.
func Check(ctx context.Context, rec *record.Run, progress *Progress, hq ...Headquarters) (*Report, error) {
	c, err := newChecker(rec)
	if err != nil {
		return nil, err
	}
	c.progress = progress
	machines, err := c.checkLists(ctx, hq)
	if err != nil {
		return nil, err
	}
	if err := c.checkSnapshots(ctx, machines); err != nil {
		return nil, err
	}
	if err := c.noteLinked(ctx, machines[0]); err != nil {
		return nil, err
	}
	c.starts = map[partition]sample.Time{}
	for _, a := range c.standing() {
		if a.picture != nil {
			c.starts[partition{a.rule, a.Farm, 0}] = sample.Time(a.picture.Provenance.DataFrom)
		}
	}
	for _, a := range c.alerts {
		c.checkFeed(a)
		c.checkEnd(a)
		c.checkLatency(a)
		c.checkStanding(a)
	}
	c.checkStory()
	if err := c.checkEpisodes(ctx); err != nil {
		return nil, err
	}
	c.checkStorms()
	c.checkLink()
	c.checkRefusals()
	c.checkAllClears()
	violations := slices.SortedFunc(maps.Values(c.violations), func(a, b record.Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Text, b.Text))
	})
	return &Report{violations, c.raw.Load(), c.derived.Load(), c.expected.Load(), c.lostSamples()}, nil
}

func newChecker(rec *record.Run) (*checker, error) {
	model, err := rec.Model()
	if err != nil {
		return nil, err
	}
	c := &checker{
		rec: rec, model: model, cat: model.Catalog(), rules: map[int]*rule{}, sent: sentBatches(rec),
		violations: map[[2]string]record.Violation{}, saved: map[group]sample.Spans{}, lost: map[api.Stream]sample.Spans{},
	}
	c.acknowledged = c.readAcknowledgements()
	for i, r := range rec.Rules {
		meaning := lang.Check(r.Text, c.cat, nil)
		if meaning.Plan == nil {
			return nil, fmt.Errorf("the run's rule %q has no meaning: %s", r.Text, meaning.Message)
		}
		c.rules[r.ID] = &rule{&rec.Rules[i], meaning.Plan}
	}
	sightings := map[string][]*record.Sighting{}
	for i, s := range rec.Feed {
		sightings[s.Alert.ID] = append(sightings[s.Alert.ID], &rec.Feed[i])
	}
	for _, a := range rec.Alerts() {
		farm := c.cat.Farm(a.Farm)
		if c.rules[a.Rule] == nil || farm == nil || a.Turbine != 0 && farm.Turbine(a.Turbine) == nil || a.Kind >= len(c.cat.Kinds) {
			c.broken(AlertsAreRight, "alert "+a.ID, "is of a rule or place that the run does not have")
			continue
		}
		c.alerts = append(c.alerts, &alert{Alert: a, rule: c.rules[a.Rule], sightings: sightings[a.ID]})
	}
	return c, nil
}

// broken notes a violation, unless its subject has one of that sort already.
func (c *checker) broken(promise int, subject any, format string, args ...any) {
	key := [2]string{fmt.Sprint(subject), format}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.violations[key]; !ok {
		c.violations[key] = record.Violation{Promise: promise, Text: key[0] + " " + fmt.Sprintf(format, args...)}
	}
}

// on returns a rule as it applies to a farm.
func (c *checker) on(r *rule, farm int) *oracle.Rule {
	return &oracle.Rule{Condition: &r.plan.Condition, Catalog: c.cat, Farm: c.cat.Farm(farm)}
}

func workers() int { return min(16, runtime.GOMAXPROCS(0)) }

// each does some work for each item, on all cores.
func each[T any](items []T, do func(i int, item T) error) error {
	var all errgroup.Group
	all.SetLimit(workers())
	for i, item := range items {
		all.Go(func() error { return do(i, item) })
	}
	return all.Wait()
}

func notFound(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeNotFound
}

func spanOf(s api.Span) sample.Span {
	return sample.Span{From: sample.Time(s.After), To: sample.Time(s.Through)}
}

func clock(t sample.Time) string { return t.UTC().Format("15:04:05.000") }

func between(s sample.Span) string { return "from " + clock(s.From+1) + " to " + clock(s.To) }
