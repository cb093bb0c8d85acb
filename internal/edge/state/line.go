package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// headStart is how much history a new rule reads, to have its windows full sooner.
const headStart = 35 * sample.Second

// RuleGone is who is said to have cleared an alert whose condition no longer runs.
const RuleGone = "the rule was changed or removed"

// Line is one condition of a rule, through all the versions of the rule that have it.
type Line struct {
	Rule    int
	Span    sample.Span // To is sample.Forever until the condition is changed or removed.
	Watches []Watch     // Oldest first.
	// DataFrom is when its input begins.
	DataFrom  sample.Time
	WouldFire int                     // The alerts that it has counted, in a trial.
	Spells    map[stage.Partition]int `cbor:",omitempty"` // The latest Slot.Spell, where that is not zero.
	Unjudged  sample.Spans            `cbor:",omitempty"`
	Predated  *records.Predated       `cbor:",omitempty"`
	Ambiguous []records.Ambiguous     `cbor:",omitempty"`
}

// declareUnjudged adds a span. Beyond a few, the oldest become one.
func (l *Line) declareUnjudged(span sample.Span) {
	const most = 10
	l.Unjudged = l.Unjudged.Union(sample.Spans{span})
	if len(l.Unjudged) > most {
		l.Unjudged = l.Unjudged.Add(l.Unjudged[0].Hull(l.Unjudged[1]))
	}
}

// Watch is one version of a rule, and when it came into force.
type Watch struct {
	ID   int // The key in State.Rules.
	From sample.Time
}

// At returns the watch that an alert at some time falls under.
func (l *Line) At(t sample.Time) int {
	after := slices.IndexFunc(l.Watches, func(w Watch) bool { return w.From >= t })
	if after < 0 {
		return l.Latest()
	}
	return l.Watches[max(0, after-1)].ID
}

// Latest returns the line's newest watch.
func (l *Line) Latest() int { return l.Watches[len(l.Watches)-1].ID }

// Since returns when the line's newest watch came into force.
func (l *Line) Since() sample.Time { return l.Watches[len(l.Watches)-1].From }

// Slot names a task: one line's share of a turbine or, with Turbine zero, of the farm.
type Slot struct {
	_         struct{} `cbor:",toarray"`
	Line      int
	Turbine   int
	Component string // Set only when an ungrouped rule reads several.
	Spell     int    // How many of the line's tasks have had this share before.
}

// SlotOf makes a slot.
func SlotOf(line int, p stage.Partition) Slot {
	return Slot{Line: line, Turbine: p.Turbine, Component: p.Component}
}

// Partition returns the share of the rule that the slot stands for.
func (s Slot) Partition() stage.Partition {
	return stage.Partition{Turbine: s.Turbine, Component: s.Component}
}

// Task is what the ledger knows of a slot. One that has ended stays for LateLimit, in case its input comes late.
type Task struct {
	// Span is the times that it judges. From rises when its oldest alerts are forgotten.
	Span   sample.Span
	Began  sample.Time   // What Span.From was at first.
	Watch  int           // The latest that has the slot. All that have had it find the same.
	Anchor sample.KindID // A kind that it tests.
	// Owner runs it, and As is that edge's standing. It last had to begin anew at the ledger index OwnedAt.
	Owner   string
	As      Member
	OwnedAt uint64
	// RestartedAt is the last index at which what it starts from changed. What it found before that is void.
	RestartedAt uint64  `cbor:",omitempty"`
	Alerts      []Dated // By rising time, with those that it has inherited.
	// Strays is the alerts in its time that cut-off edges raised under other versions. Its own of the same id are twins.
	Strays []records.AlertID `cbor:",omitempty"`
}

// Dated is an alert's place in a task's list.
type Dated struct {
	_    struct{} `cbor:",toarray"`
	Time sample.Time
	ID   records.AlertID
}

// RuleOf returns a watch's rule, and the catalogue of its plan.
func (s *State) RuleOf(watch int) (*records.Rule, *catalog.Catalog) {
	rule := s.Rules[watch]
	return rule, s.Catalogs[rule.Catalog]
}

// Running returns the lines that are in force, oldest first.
func (s *State) Running() []*Line {
	var lines []*Line
	for _, id := range slices.Sorted(maps.Keys(s.Lines)) {
		if s.Lines[id].Span.To == sample.Forever {
			lines = append(lines, s.Lines[id])
		}
	}
	return lines
}

func (a *applier) configure(c *records.Config) {
	if a.Config != nil && c.Version == a.Config.Version && a.Config.Seal.At == 0 {
		a.Config = new(*a.Config)
		a.Config.Seal = c.Seal
	}
	if a.Config != nil && c.Version <= a.Config.Version || c.Catalog == nil {
		return
	}
	a.fold(1)
	a.takeCatalog(c)
	running := map[int]int{} // Lines, by rule.
	for id, line := range a.Lines {
		if line.Span.To == sample.Forever {
			running[line.Rule] = id
		}
	}
	commanded := a.now
	a.now = a.afterAlerts(c, running)
	ending := maps.Clone(running)
	for _, rule := range c.Rules {
		if a.startWatch(&rule, running[rule.ID]) {
			delete(ending, rule.ID)
		}
	}
	for _, id := range ending {
		a.Lines[id].Span.To = max(a.now, a.Lines[id].Span.From)
	}
	a.endTasks()
	a.endTrendAlerts()
	a.now = commanded
	a.forgetRules()
	a.Changes.Routing = true
}

// afterAlerts returns when a configuration takes effect: now, or with the last alert of a rule that it changes,
// if that is later. A command is dated before it is committed, and a gateway's clock may be ahead.
// An alert's time then always lies in its own task's span.
func (a *applier) afterAlerts(c *records.Config, running map[int]int) sample.Time {
	versions := map[int]int{}
	for _, rule := range c.Rules {
		versions[rule.ID] = rule.Version
	}
	from, changesSome := a.now, false
	for id, line := range running {
		changesSome = changesSome || versions[id] != a.Rules[a.Lines[line].Latest()].Version
	}
	if !changesSome {
		return from
	}
	for slot, t := range a.Tasks {
		rule := a.Rules[t.Watch]
		isChanged := running[rule.ID] == slot.Line && versions[rule.ID] != rule.Version
		if isChanged && len(t.Alerts) > 0 {
			from = max(from, t.Alerts[len(t.Alerts)-1].Time)
		}
		// Versions follow one another, though their proposers' clocks differ a little.
		if line := a.Lines[slot.Line]; isChanged && !a.isMisdated(line) {
			from = max(from, line.Since()+1)
		}
	}
	return from
}

// isMisdated reports whether a line's newest version was dated by a clock that was far ahead. The next must not wait for that time.
func (a *applier) isMisdated(line *Line) bool { return line.Since() > a.now+sample.Minute }

func (a *applier) takeCatalog(c *records.Config) {
	if known := a.Catalogs[c.Catalog.Version]; known != nil {
		c.Catalog = known
	} else if a.Config != nil {
		// A restored headquarters may lack the newest kinds. They stay, in no model, as dropped
		// ones do, because the log and ended tasks still refer to them.
		had := a.Config.Catalog.Kinds
		c.Catalog.Kinds = append(slices.Clip(c.Catalog.Kinds), had[min(len(had), len(c.Catalog.Kinds)):]...)
	}
	a.noteLapses(c.Catalog)
	a.noteImport(c.Catalog)
	a.Config = c
	a.Catalogs[c.Catalog.Version] = c.Catalog
}

// startWatch puts a version of a rule to work, unless it is. It reports whether the rule's old line goes on.
func (a *applier) startWatch(rule *records.Rule, oldLine int) (goesOn bool) {
	old := a.Lines[oldLine]
	if old != nil && a.Rules[old.Latest()].Version == rule.Version {
		return true
	}
	if !rule.Plan.Fits(a.Catalog()) || !rule.Plan.Fits(a.Catalogs[rule.Catalog]) {
		return false
	}
	partitions := stage.Partitions(&rule.Plan.Condition, a.Catalog(), a.Farm)
	if len(rule.Plan.Watched(a.Catalog(), a.Farm)) == 0 {
		return false
	}
	a.LastWatch++
	a.Rules[a.LastWatch] = rule
	goesOn, isSameWork := a.compareWatch(old)
	id := oldLine
	if !goesOn {
		id = a.LastWatch
		a.Lines[id] = a.newLine(rule, old)
	}
	line := a.Lines[id]
	line.Watches = append(line.Watches, Watch{ID: a.LastWatch, From: a.now})
	for _, p := range partitions {
		a.startTask(line, SlotOf(id, p), rule, isSameWork(p.Turbine))
	}
	return goesOn
}

// compareWatch reports whether a line, which may be nil, goes on with the newest watch, and which of its tasks can.
func (a *applier) compareWatch(line *Line) (goesOn bool, isSameWork func(turbine int) bool) {
	if line == nil {
		return false, func(int) bool { return true }
	}
	old, next := a.bindingOf(line.Latest()), a.bindingOf(a.LastWatch)
	return next.continues(old) && !a.isMisdated(line), sameWork(old, next)
}

func (a *applier) newLine(rule *records.Rule, replaces *Line) *Line {
	line := &Line{Rule: rule.ID, Span: sample.Span{From: a.now, To: sample.Forever}, DataFrom: a.now - headStart}
	if replaces != nil {
		// A fault that lasts across the edit counts from when it began, as far as the old condition read.
		// The steps in its first snapshot have all their input too.
		line.DataFrom = min(line.DataFrom, max(replaces.DataFrom, a.now-plan.Before-rule.Plan.WarmUp()))
	}
	return line
}

func (a *applier) startTask(line *Line, slot Slot, rule *records.Rule, isSameWork bool) {
	slot.Spell = line.Spells[slot.Partition()]
	t := a.Tasks[slot]
	if t != nil && (t.Span.To != sample.Forever || !isSameWork) {
		slot.Spell++
		line.Spells = maps.Collect(maps.All(line.Spells))
		line.Spells[slot.Partition()] = slot.Spell
		t = nil
	}
	if t == nil {
		t = &Task{Span: sample.Span{From: a.now, To: sample.Forever}, Began: a.now}
		a.Tasks[slot] = t
		a.Waivers[slot] = Waiver{Through: a.now, Seen: a.Index}
	}
	t.Watch = a.LastWatch
	t.Anchor = a.anchor(slot, rule)
}

func (a *applier) anchor(slot Slot, rule *records.Rule) sample.KindID {
	cat := a.Catalog()
	turbine := cat.Farm(a.Farm).Turbine(slot.Turbine)
	i := slices.IndexFunc(rule.Plan.Read, func(s plan.Sensors) bool {
		inSlot := slot.Component == "" || cat.Kinds[s.Kind].Component == slot.Component
		return inSlot && turbine != nil && cat.Has(turbine, s.Kind)
	})
	return rule.Plan.Read[max(0, i)].Kind
}

// endTasks ends the tasks that their lines' latest versions lack. Their active alerts go to their heirs, or end too.
func (a *applier) endTasks() {
	var active []records.AlertID
	for slot, t := range a.Tasks {
		line := a.Lines[slot.Line]
		wanted := line.Span.To == sample.Forever && t.Watch == line.Latest()
		if wanted || t.Span.To != sample.Forever {
			continue
		}
		t.Span.To = max(a.now, t.Span.From)
		for _, dated := range t.Alerts {
			alert := a.Alerts[dated.ID]
			if alert.Cleared != 0 && !alert.lastsPast(t.Span.To) {
				continue
			}
			if _, heir := a.heirOf(slot, alert.Key); heir != nil {
				heir.list(alert)
			} else if alert.Cleared == 0 {
				active = append(active, dated.ID)
			}
		}
	}
	slices.Sort(active)
	for _, id := range active {
		a.revise(id, func(alert *Alert) { alert.stop(a.now, RuleGone) })
	}
}

// forgetRules drops the rule and catalogue versions that nothing refers to.
func (a *applier) forgetRules() {
	used := map[int]bool{}
	for _, alert := range a.Alerts {
		used[alert.Watch] = true
	}
	for _, t := range a.Tasks {
		used[t.Watch] = true
	}
	for _, line := range a.Lines {
		for _, w := range line.Watches {
			used[w.ID] = true
		}
	}
	maps.DeleteFunc(a.Rules, func(id int, _ *records.Rule) bool { return !used[id] })
	catalogs := map[int]bool{a.Catalog().Version: true}
	for _, rule := range a.Rules {
		catalogs[rule.Catalog] = true
	}
	for _, alert := range a.Alerts {
		if alert.ByHand != nil && (a.logic >= Logic5 || a.Cuts[alert.Snapshot] != nil) { // A restored headquarters asks for it.
			catalogs[alert.ByHand.Catalog] = true
		}
	}
	maps.DeleteFunc(a.Catalogs, func(version int, _ *catalog.Catalog) bool { return !catalogs[version] })
}

// Rule returns a version of a rule that the farm has run, with its catalogue, or nils.
func (s *State) Rule(id, version int) (*records.Rule, *catalog.Catalog) {
	if s.Config == nil {
		return nil, nil
	}
	rules := s.Config.Rules
	if i, ok := slices.BinarySearchFunc(rules, id, func(r records.Rule, id int) int { return r.ID - id }); ok && rules[i].Version == version {
		return &rules[i], s.Config.Catalog
	}
	for watch, rule := range s.Rules {
		if rule.ID == id && rule.Version == version {
			return s.RuleOf(watch)
		}
	}
	return nil, nil
}
