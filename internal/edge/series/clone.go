package series

import (
	"maps"
	"slices"
)

// clone returns a feed that gives the same stretches, without hearing times. The two share only entries, which never change.
func (f *Feed) clone() *Feed {
	own := *f
	own.group, own.steady, own.unread = f.group.clone(), f.steady.clone(), parts{all: slices.Clone(f.unread.list())}
	own.heard, own.waiting, own.passing = f.through, waiting{hasWaited: true}, passing{}
	own.lagging, own.lateChanges = lagging{}, nil
	return &own
}

func (s *steady) clone() steady {
	own := *s
	own.entries, own.cells, own.newest, own.sensors = slices.Clone(s.entries), slices.Clone(s.cells), nil, slices.Clone(s.sensors)
	return own
}

func (g *group) clone() group {
	own := group{
		shape: g.shape, batches: slices.Clone(g.batches), sensors: slices.Clone(g.sensors), origins: g.origins.Clone(), clocks: maps.Clone(g.clocks),
		voided: maps.Clone(g.voided), stalls: maps.Clone(g.stalls), emptied: slices.Clone(g.emptied), vacancies: slices.Clone(g.vacancies),
		refutations: slices.Clone(g.refutations), overtakings: maps.Clone(g.overtakings), hasStatuses: g.hasStatuses,
		unverified: maps.Clone(g.unverified), forgot: g.forgot, reporters: slices.Clone(g.reporters),
	}
	for i := range own.sensors {
		s := &own.sensors[i]
		s.kept, s.resends, s.bunch, s.tie, s.value, s.vague = slices.Clone(s.kept), slices.Clone(s.resends), bunch{}, nil, s.value.Clone(), slices.Clone(s.vague)
	}
	for origin, c := range own.clocks {
		own.clocks[origin] = new(*c)
	}
	for sensor, list := range own.overtakings {
		own.overtakings[sensor] = slices.Clone(list)
	}
	return own
}
