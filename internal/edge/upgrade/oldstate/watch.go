package oldstate

import (
	"bytes"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// headStart is how much history a new rule reads, to have its windows full sooner.
const headStart = 35 * sample.Second

// horizonLimit is how long a replaced watch waits for its tasks.
const horizonLimit = 15 * sample.Minute

// Watch is one version of a rule at work. It judges the samples in Span.
type Watch struct {
	ID   int
	Span sample.Span // To is sample.Forever until the rule is changed or removed.
	// Line is shared by successive versions with one condition. After is the one before.
	Line, After int
	DataFrom    sample.Time
	// Waivers has an entry for each turbine that has tasks, or one at zero if the rule
	// works across turbines.
	Waivers map[int]Waiver
}

// Waiver says that the ledger has every event of a watch's tasks on one turbine, up
// to Through.
type Waiver struct {
	_       struct{} `cbor:",toarray"`
	Watch   int
	Turbine int
	Through sample.Time
	Silent  bool // The tasks wait for a source that sends nothing, and are not just slow.
}

// Line holds the episodes of one condition.
type Line struct {
	Episodes  map[plan.Key]Episode
	WouldFire int
}

// Episode is a key's state after its last event.
type Episode struct {
	Time      sample.Time
	Severity  plan.Severity // Zero once it has cleared.
	Unchecked bool
	Missing   []byte            `cbor:",omitempty"` // The members that its merge lacked when it last rose.
	Alerts    []records.AlertID `cbor:",omitempty"` // One for each severity that it rose to.
	// Ends is when a person cleared it. A rule that lags must still find what happened
	// before then, so the episode goes on up to there, unless it ends or rises first.
	Ends sample.Time `cbor:",omitempty"`
}

// RuleOf returns a watch's rule, and the catalogue of its plan.
func (s *State) RuleOf(watch int) (*records.Rule, *catalog.Catalog) {
	rule := s.Rules[watch]
	return rule, s.Catalogs[rule.Catalog]
}

// WatchList returns the watches by id.
func (s *State) WatchList() []*Watch {
	var out []*Watch
	for _, id := range slices.Sorted(maps.Keys(s.Watches)) {
		out = append(out, s.Watches[id])
	}
	return out
}

func (a *applier) configure(c *records.Config) {
	if a.Config != nil && c.Version <= a.Config.Version || c.Catalog == nil {
		return
	}
	if known := a.Catalogs[c.Catalog.Version]; known != nil {
		c.Catalog = known
	} else if a.Config != nil {
		// A restored headquarters may lack the newest kinds. They stay, in no model, as dropped
		// ones do, because history and ending watches still refer to them.
		had := a.Config.Catalog.Kinds
		c.Catalog.Kinds = append(slices.Clip(c.Catalog.Kinds), had[min(len(had), len(c.Catalog.Kinds)):]...)
	}
	a.Config, a.Catalogs[c.Catalog.Version] = c, c.Catalog
	running := map[int]*Watch{}
	for id, w := range a.Watches {
		if w.Span.To == sample.Forever {
			running[a.Rules[id].ID] = w
		}
	}
	for i := range c.Rules {
		rule, old := c.Rules[i], running[c.Rules[i].ID]
		if old != nil && a.Rules[old.ID].Version == rule.Version {
			delete(running, rule.ID)
			continue
		}
		a.startWatch(&rule, old)
	}
	for _, w := range running {
		w.Span.To = max(a.now, w.Span.From)
	}
	a.forgetRules()
}

func (a *applier) startWatch(rule *records.Rule, old *Watch) {
	turbines := rule.Plan.Watched(a.Catalog(), a.Farm)
	if len(turbines) == 0 {
		return
	}
	if rule.Plan.AcrossTurbines() {
		turbines = []int{0}
	}
	a.LastWatch++
	w := &Watch{
		ID: a.LastWatch, Line: a.LastWatch, Span: sample.Span{From: a.now, To: sample.Forever},
		DataFrom: a.now - headStart, Waivers: map[int]Waiver{},
	}
	if old != nil && sameCondition(a.Rules[old.ID], rule) {
		w.Line, w.After, w.DataFrom, w.Span.From = old.Line, old.ID, old.DataFrom, max(a.now, old.Span.From)
	} else {
		a.Lines[w.Line] = &Line{Episodes: map[plan.Key]Episode{}}
	}
	for _, turbine := range turbines {
		w.Waivers[turbine] = Waiver{Watch: w.ID, Turbine: turbine, Through: w.Span.From}
	}
	a.Watches[w.ID], a.Rules[w.ID] = w, rule
}

// sameCondition ignores which turbines are watched: that changes no key's episode.
func sameCondition(a, b *records.Rule) bool {
	x, y := a.Plan.Condition, b.Plan.Condition
	if !x.AcrossTurbines() {
		x.Turbines, y.Turbines = nil, nil
	}
	return a.Trial == b.Trial && bytes.Equal(records.Marshal(x), records.Marshal(y))
}

// inForce returns the watch that judges a key at a time, by the same rule and condition as
// some watch. That may be nil, or the same one.
func (s *State) inForce(watch int, key plan.Key, at sample.Time) *Watch {
	if w := s.Watches[watch]; w != nil && w.Span.Has(at) {
		return w
	}
	if rule := s.Rules[watch]; rule != nil {
		for _, w := range s.WatchList() {
			if other := s.Rules[w.ID]; other.ID == rule.ID && w.Span.Has(at) && w.covers(key) && sameCondition(other, rule) {
				return w
			}
		}
	}
	return nil
}

func (a *applier) waive(waivers []Waiver) {
	for _, waiver := range waivers {
		w := a.Watches[waiver.Watch]
		if w == nil {
			continue
		}
		waiver.Through = min(waiver.Through, w.Span.To)
		if old, ok := w.Waivers[waiver.Turbine]; ok && waiver.Through >= old.Through {
			w.Waivers[waiver.Turbine] = waiver
		}
	}
	for _, w := range a.Watches {
		if w.Span.To != sample.Forever {
			a.endWatches()
			break
		}
	}
}

// endWatches removes the replaced watches that have judged all their samples and
// sealed all their alerts, or that have waited as long as the horizon can.
func (a *applier) endWatches() {
	sealing := map[int]bool{}
	for id := range a.Unsealed {
		sealing[a.Alerts[id].Watch] = true
	}
	list := a.WatchList()
	for i, w := range list {
		if w.Span.To == sample.Forever || sealing[w.ID] || a.Watches[w.After] != nil ||
			w.lowestWaiver() < w.Span.To && a.now-w.Span.To < horizonLimit {
			continue
		}
		a.retire(w)
		var next *Watch
		if j := slices.IndexFunc(list[i:], func(o *Watch) bool { return o.After == w.ID && o.Line == w.Line }); j >= 0 {
			next = list[i+j]
		}
		a.endEpisodes(w, next)
	}
}

// endEpisodes clears the alerts of the keys that the next version, if any, doesn't watch.
func (a *applier) endEpisodes(w, next *Watch) {
	line := a.Lines[w.Line]
	for key, episode := range line.Episodes {
		if next == nil || !next.covers(key) {
			a.clearAlerts(episode.Alerts, w.Span.To, level3.RuleGone)
			delete(line.Episodes, key)
		}
	}
	if next == nil {
		delete(a.Lines, w.Line)
	}
}

// WaiverOf returns the waiver of the tasks that judge a key.
func (w *Watch) WaiverOf(key plan.Key) (Waiver, bool) {
	if waiver, ok := w.Waivers[0]; ok {
		return waiver, true
	}
	waiver, ok := w.Waivers[key.Turbine]
	return waiver, ok
}

func (w *Watch) covers(key plan.Key) bool {
	_, ok := w.WaiverOf(key)
	return ok
}

func (w *Watch) lowestWaiver() sample.Time {
	lowest := sample.Forever
	for _, waiver := range w.Waivers {
		lowest = min(lowest, waiver.Through)
	}
	return lowest
}

// forgetRules drops the rule and catalogue versions that nothing refers to.
func (a *applier) forgetRules() {
	used := map[int]bool{}
	for _, alert := range a.Alerts {
		used[alert.Watch] = true
	}
	for id := range a.Ended {
		used[id] = true
	}
	maps.DeleteFunc(a.Rules, func(id int, _ *records.Rule) bool { return !used[id] && a.Watches[id] == nil })
	catalogs := map[int]bool{a.Catalog().Version: true}
	for _, rule := range a.Rules {
		catalogs[rule.Catalog] = true
	}
	maps.DeleteFunc(a.Catalogs, func(version int, _ *catalog.Catalog) bool { return !catalogs[version] })
}
