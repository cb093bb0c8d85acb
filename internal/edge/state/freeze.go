package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Freeze returns a function that gives the state as it is now, whatever is applied meanwhile. That does nearly all the work.
//
// The parts that grow with alerts or rules are copied, as deep as commands change them. The rest goes through
// its encoding at once, so a new field needs nothing here.
func (s *State) Freeze() func() *State {
	rest := *s
	large := State{
		Config: s.Config, Catalogs: maps.Clone(s.Catalogs), Rules: maps.Clone(s.Rules), Waivers: maps.Clone(s.Waivers),
		Alerts: maps.Clone(s.Alerts), Order: slices.Clone(s.Order), Unsent: maps.Clone(s.Unsent), Unsealed: maps.Clone(s.Unsealed),
		Outdated: maps.Clone(s.Outdated), Forgotten: maps.Clone(s.Forgotten), Cuts: maps.Clone(s.Cuts), Past: slices.Clone(s.Past),
		Folds: slices.Clone(s.Folds), Following: maps.Clone(s.Following),
	}
	for i, past := range s.Past {
		large.Past[i] = new(*past)
		large.Past[i].Wants = slices.Clone(past.Wants)
	}
	tasks := make([]slotted, 0, len(s.Tasks))
	for slot, t := range s.Tasks {
		own := *t
		own.Alerts = slices.Clone(t.Alerts)
		tasks = append(tasks, slotted{slot, &own})
	}
	rest.takeLarge(new(State))
	encoded := records.Marshal(&rest)
	return func() *State {
		large.Tasks = make(map[Slot]*Task, len(tasks))
		for _, t := range tasks {
			large.Tasks[t.slot] = t.Task
		}
		frozen := new(State)
		must.Do(records.Unmarshal(encoded, frozen))
		frozen.takeLarge(&large)
		return frozen
	}
}

func (s *State) takeLarge(from *State) {
	s.Config, s.Catalogs, s.Rules, s.Tasks, s.Waivers = from.Config, from.Catalogs, from.Rules, from.Tasks, from.Waivers
	s.Alerts, s.Order, s.Unsent, s.Unsealed = from.Alerts, from.Order, from.Unsent, from.Unsealed
	s.Outdated, s.Forgotten, s.Cuts, s.Past, s.Folds = from.Outdated, from.Forgotten, from.Cuts, from.Past, from.Folds
	s.Following = from.Following
}
