package source

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// lately is how long ago a sensor may have sent, and still count as sending.
const lately = 15 * sample.Second

// Sensors counts the sensors whose source stages are on this edge, and those of them that are sending.
func (s *Stages) Sensors() (seen, due int) {
	s.mu.Lock()
	table := s.table
	shapes := map[int][]series.Shape{}
	for _, c := range s.channels(func(c *channel) bool { return inCatalog(table.Catalog, table.Farm, c.group) }) {
		shapes[c.group.Turbine] = append(shapes[c.group.Turbine], c.shape)
		due += c.shape.Sensors
	}
	s.mu.Unlock()
	for turbine, list := range shapes {
		byReach := map[sample.Time][]series.Shape{}
		for _, shape := range list {
			reach := max(lately, 3*shape.Period)
			byReach[reach] = append(byReach[reach], shape)
		}
		for reach, alike := range byReach {
			seen += s.sending(turbine, alike, reach)
		}
	}
	return seen, due
}

func inCatalog(cat *catalog.Catalog, farm int, g sample.Group) bool {
	turbine := cat.Farm(farm).Turbine(g.Turbine)
	return turbine != nil && cat.Has(turbine, g.Kind)
}

// sending counts the sensors that have a value, in the groups of which something has arrived within some time.
func (s *Stages) sending(turbine int, shapes []series.Shape, reach sample.Time) (count int) {
	censuses := map[sample.KindID]*series.Census{}
	for _, shape := range shapes {
		censuses[shape.Kind] = series.NewCensus(shape)
	}
	since := sample.Now() - reach
	kinds := sample.KindsOf(slices.Collect(maps.Keys(censuses))...)
	query := log.Query{Turbine: turbine, Kinds: kinds, Span: sample.Span{From: since, To: sample.Forever}, Arrived: true}
	var alive sample.Kinds
	entries := s.Keeper.Local(query).Entries
	for i := len(entries) - 1; i >= 0; i-- { // Most sensors show in the last entry.
		e := &entries[i]
		if e.Flags&log.Carry == 0 && e.Arrived > since && !e.Kinds.Within(alive) {
			alive = alive.Or(e.Kinds)
		}
		if !e.Kinds.Meets(kinds) {
			continue
		}
		for kind, section := range e.Sections() {
			if !kinds.Has(kind) {
				continue
			}
			censuses[kind].Add(e, section)
			if censuses[kind].Full() {
				kinds = kinds.Minus(sample.KindsOf(kind))
			}
		}
	}
	for kind, census := range censuses {
		if alive.Has(kind) {
			count += census.Count()
		}
	}
	return count
}

// Problems names, in plain words, the sources that are steadily late.
func (s *Stages) Problems() (problems []string) {
	const steadilyLate = 15 * sample.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.turbines)) {
		var lag sample.Time
		var kind string
		for _, c := range s.turbines[id].fed {
			if c.feed.Lag() > lag {
				lag, kind = c.feed.Lag(), s.table.Catalog.Kinds[c.group.Kind].Name
			}
		}
		if lag >= steadilyLate {
			problems = append(problems, fmt.Sprintf(
				"Turbine %s: %s keeps arriving %.0f s after its time, so its alerts are that late. Its gateway is behind, or its clock is slow.",
				s.table.Catalog.TurbineLabel(s.table.Farm, id), kind, lag.Seconds()))
		}
	}
	return problems
}

// RecorderBytes returns the memory that recorded windows take.
func (s *Stages) RecorderBytes() int64 { return int64(s.recorder.Trim(sample.Now())) }
