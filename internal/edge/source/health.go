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
		// Most sensors show in the last moment, which is far less to read.
		whole, rest := s.sending(turbine, list, func(series.Shape) sample.Time { return sample.Second / 2 })
		seen += whole
		more, rest := s.sending(turbine, slices.Collect(maps.Keys(rest)), func(shape series.Shape) sample.Time {
			return max(15*sample.Second, 3*shape.Period)
		})
		seen += more
		for _, some := range rest {
			seen += some
		}
	}
	return seen, due
}

func inCatalog(cat *catalog.Catalog, farm int, g sample.Group) bool {
	turbine := cat.Farm(farm).Turbine(g.Turbine)
	return turbine != nil && cat.Has(turbine, g.Kind)
}

// sending counts the sensors of the groups that have all lately sent something, and for each other group those that have.
func (s *Stages) sending(turbine int, shapes []series.Shape, lately func(series.Shape) sample.Time) (whole int, rest map[series.Shape]int) {
	now := sample.Now()
	byReach := map[sample.Time][]sample.KindID{}
	for _, shape := range shapes {
		byReach[lately(shape)] = append(byReach[lately(shape)], shape.Kind)
	}
	entries := map[sample.KindID][]log.Entry{}
	for reach, list := range byReach {
		query := log.Query{Turbine: turbine, Kinds: sample.KindsOf(list...), Span: sample.Span{From: now - reach, To: sample.Forever}, Arrived: true}
		maps.Copy(entries, byKind(s.Keeper.Local(query).Entries, query.Kinds))
	}
	rest = map[series.Shape]int{}
	for _, shape := range shapes {
		alive := slices.ContainsFunc(entries[shape.Kind], func(e log.Entry) bool { return e.Flags&log.Carry == 0 && now-e.Arrived < lately(shape) })
		count := 0
		for _, point := range series.Latest(entries[shape.Kind], shape) {
			if alive && point.Time != 0 {
				count++
			}
		}
		if count == shape.Sensors {
			whole += count
		} else {
			rest[shape] = count
		}
	}
	return whole, rest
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
				"Turbine %d's %s keeps arriving %.0f s after its time, so its alerts are that late. Its gateway is behind, or its clock is slow.", id, kind, lag.Seconds()))
		}
	}
	return problems
}

// RecorderBytes returns the memory that recorded windows take.
func (s *Stages) RecorderBytes() int64 { return int64(s.recorder.Trim(sample.Now())) }
