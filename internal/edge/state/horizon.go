package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// History is how long every sample stays in memory.
	History = 40 * sample.Second
	// HorizonLimit is how far the horizon may trail, for streams that no cut wants yet.
	HorizonLimit = 15 * sample.Minute
	// slack is how far a task may lag before it needs more than memory keeps.
	slack = History - plan.Before - plan.Tick
	// replayLimit is how long other turbines' streams are held for the alerts that a
	// silent turbine may yet raise. After it the turbine counts as dead.
	replayLimit = 150 * sample.Second
)

// Since gives, for some groups, the time after which their samples are needed.
type Since map[sample.Group]sample.Time

func (since Since) lower(cat *catalog.Catalog, part *plan.Part, from sample.Time) {
	for _, g := range part.Groups(cat) {
		if have, ok := since[g]; !ok || from < have {
			since[g] = from
		}
	}
}

// Horizon is what must be kept beyond memory because detectors lag.
type Horizon struct {
	Unread Since       // The lagging tasks' own input.
	Held   Since       // What else their alerts could ask for.
	Lag    sample.Time // Of the slowest task whose source is not silent.
}

func (w Waiver) dead(now sample.Time) bool { return w.Silent && now-w.Through > replayLimit }

// Horizon works out what the waivers leave open. On a healthy farm, that is nothing.
func (s *State) Horizon(now sample.Time) Horizon {
	h := Horizon{Unread: Since{}, Held: Since{}}
	// Many lagging tasks ask for the same streams. A farm has few different lists of them.
	type list struct {
		cat         *catalog.Catalog
		first, last int // Turbines.
	}
	shared := map[list][]plan.Part{}
	for id, w := range s.Watches {
		rule, cat := s.RuleOf(id)
		for turbine, waiver := range w.Waivers {
			if waiver.Through >= w.Span.To {
				continue
			}
			if !waiver.Silent {
				h.Lag = max(h.Lag, now-waiver.Through)
			}
			if now-waiver.Through < slack {
				continue
			}
			window := plan.Window(max(waiver.Through, now-HorizonLimit))
			parts := rule.Plan.Scope(cat, s.Farm, plan.Key{Turbine: turbine}, window, w.DataFrom)
			h.Unread.lower(cat, &parts[0], waiver.Through-Reach(&rule.Plan.Condition))
			for _, part := range parts[1:] {
				if waiver.dead(now) {
					part.Turbines = []int{turbine}
				}
				if n := len(part.Turbines); n > 0 && part.Farm == s.Farm && !rule.Trial {
					l := list{cat, part.Turbines[0], part.Turbines[n-1]}
					shared[l] = plan.AddPart(shared[l], part)
				}
			}
		}
	}
	for l, parts := range shared {
		for i := range parts {
			h.Held.lower(l.cat, &parts[i], parts[i].Span.From)
		}
	}
	s.holdForOtherFarms(now, h.Held)
	return h
}

// HoldFor also keeps the windows of alerts that have been shown but not committed. A waiver
// can pass such an alert, if the task that made it had lost the alert's cause.
func (h Horizon) HoldFor(s *State, shown []Event) {
	type slot struct{ watch, turbine int }
	earliest := map[slot]sample.Time{}
	for _, e := range shown {
		key := slot{e.Watch, e.Key.Turbine}
		if at, ok := earliest[key]; s.Watches[e.Watch] != nil && (!ok || e.Time < at) {
			earliest[key] = e.Time
		}
	}
	for key, at := range earliest {
		rule, cat := s.RuleOf(key.watch)
		for _, part := range rule.Plan.Scope(cat, s.Farm, plan.Key{Turbine: key.turbine}, plan.Window(at), s.Watches[key.watch].DataFrom) {
			if part.Farm == s.Farm {
				h.Held.lower(cat, &part, part.Span.From)
			}
		}
	}
}

func (s *State) holdForOtherFarms(now sample.Time, held Since) {
	cat := s.Catalog()
	if cat == nil {
		return
	}
	for i := range s.Config.Rules {
		rule := &s.Config.Rules[i]
		through := s.RemoteWaivers[rule.ID]
		if rule.Trial || now-through < slack || !rule.Plan.SavesOtherFarms() {
			continue
		}
		origin := slices.IndexFunc(cat.Farms, func(f catalog.Farm) bool {
			return f.ID != s.Farm && len(rule.Plan.Watched(cat, f.ID)) > 0
		})
		if origin < 0 {
			continue
		}
		for _, part := range rule.Plan.Scope(cat, cat.Farms[origin].ID, plan.Key{}, plan.Window(max(through, now-HorizonLimit)), 0) {
			if part.Farm == s.Farm {
				held.lower(cat, &part, part.Span.From)
			}
		}
	}
}

// LookBacks returns how long the groups that stages read must stay in memory, where
// that is longer than History.
func (s *State) LookBacks() map[sample.Group]sample.Time {
	out := map[sample.Group]sample.Time{}
	for id, w := range s.Watches {
		rule, cat := s.RuleOf(id)
		keep := slack + Reach(&rule.Plan.Condition)
		if keep <= History {
			continue
		}
		causes := rule.Plan.Causes(cat, s.Farm, plan.Key{}, w.Span, w.DataFrom)
		for _, g := range causes.Groups(cat) {
			out[g] = max(out[g], keep)
		}
	}
	return out
}

// Waivers returns, for each rule that saves other farms' streams, the time up to
// which headquarters has acknowledged all of its alerts from this farm.
func (s *State) Waivers(now sample.Time) map[int]sample.Time {
	out := map[int]sample.Time{}
	lower := func(rule int, t sample.Time) {
		if have, ok := out[rule]; !ok || t < have {
			out[rule] = t
		}
	}
	for id, w := range s.Watches {
		if rule := s.Rules[id]; rule.Plan.SavesOtherFarms() {
			lower(rule.ID, now)
			for _, waiver := range w.Waivers {
				if waiver.Through < w.Span.To && !waiver.dead(now) {
					lower(rule.ID, waiver.Through)
				}
			}
		}
	}
	for id := range s.Unsent {
		if alert := s.Alerts[id]; !alert.AtHQ && out[alert.Rule] != 0 {
			lower(alert.Rule, alert.Time-1)
		}
	}
	return out
}
