package export

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Exports go to makers and insurers. Unless they are Full, they leave out what only the owner should see.

// withoutNotes returns a status with no review or note.
func withoutNotes(m api.Manifest) api.Manifest {
	if m.Picture != nil {
		m.Picture = new(*m.Picture)
		m.Picture.Review = nil
		dropNotes(&m.Picture.Alert)
	}
	if m.Snapshot != nil {
		m.Snapshot = new(*m.Snapshot)
		m.Snapshot.Review, m.Snapshot.Members = nil, slices.Clone(m.Snapshot.Members)
		for i := range m.Snapshot.Members {
			dropNotes(&m.Snapshot.Members[i])
		}
	}
	return m
}

func dropNotes(a *api.Alert) {
	a.Review, a.Notes = nil, nil
	if a.Ack != nil {
		a.Ack = &api.Ack{By: a.Ack.By, At: a.Ack.At}
	}
	if a.ByHand != nil {
		a.ByHand = new(*a.ByHand)
		a.ByHand.Note = ""
	}
}

// ownFarms returns a catalogue with only the farms of some parts, their models and their sensors, and not where their turbines listen.
func ownFarms(fleet *catalog.Catalog, parts []plan.Part) *catalog.Catalog {
	cat := *fleet
	cat.Farms = slices.DeleteFunc(slices.Clone(cat.Farms), func(farm catalog.Farm) bool {
		return !slices.ContainsFunc(parts, func(p plan.Part) bool { return p.Farm == farm.ID })
	})
	cat.Models = nil
	places := map[int]int{}
	for i := range cat.Farms {
		turbines := slices.Clone(cat.Farms[i].Turbines)
		for j := range turbines {
			turbines[j].Addresses, turbines[j].Certificates = nil, nil
			model := turbines[j].Model
			if _, isListed := places[model]; !isListed {
				places[model], cat.Models = len(cat.Models), append(cat.Models, fleet.Models[model])
			}
			turbines[j].Model = places[model]
		}
		cat.Farms[i].Turbines = turbines
	}
	cat.Kinds = ownKinds(cat.Kinds, cat.Models)
	return &cat
}

// ownKinds leaves only the place of each kind that none of some models has.
func ownKinds(all []catalog.Kind, models []catalog.Model) []catalog.Kind {
	kinds := slices.Clone(all)
	for i, k := range kinds {
		if !slices.ContainsFunc(models, func(m catalog.Model) bool { return slices.Contains(m.Kinds, k.ID) }) {
			kinds[i] = catalog.Kind{ID: k.ID, Name: fmt.Sprintf("id %d, which is left out", k.ID), Component: "elsewhere", Count: k.Count, Hz: k.Hz, OnChange: k.OnChange}
		}
	}
	return kinds
}

// ownPlan returns a plan that lists no turbines but those of a catalogue's farms.
func ownPlan(p plan.Plan, cat *catalog.Catalog) *plan.Plan {
	p.Turbines = maps.Clone(p.Turbines)
	maps.DeleteFunc(p.Turbines, func(farm int, _ []int) bool { return cat.Farm(farm) == nil })
	return &p
}
