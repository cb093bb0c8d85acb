package trends

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend/events"
)

// An import can give a sensor another id, or an earlier one again. Its stays under all of them go to one follower, in order of time.

// sensorIDs is what a search must read, and how its kinds hang together.
type sensorIDs struct {
	followed map[sample.KindID][]bool // The wanted sensors, under each of their ids.
	others   map[sample.KindID][]catalog.Forerunner
}

func idsOf(cat *catalog.Catalog, wanted map[sample.KindID][]bool) sensorIDs {
	ids := sensorIDs{map[sample.KindID][]bool{}, map[sample.KindID][]catalog.Forerunner{}}
	follow := func(kind sample.KindID, sensor int) {
		if ids.followed[kind] == nil {
			ids.followed[kind] = make([]bool, cat.Kinds[kind].Places())
			ids.others[kind] = slices.DeleteFunc(cat.OtherIDs(kind), func(other catalog.Forerunner) bool { return !cat.Kinds[other.Kind].HasEvents() })
		}
		ids.followed[kind][sensor] = true
	}
	for kind, sensors := range wanted {
		for sensor, isWanted := range sensors {
			if !isWanted {
				continue
			}
			follow(kind, sensor)
			for _, other := range ids.others[kind] {
				if sensor < len(other.Places) && other.Places[sensor] >= 0 {
					follow(other.Kind, other.Places[sensor])
				}
			}
		}
	}
	return ids
}

// kinds lists those that are followed, and have other ids or don't.
func (ids *sensorIDs) kinds(haveOthers bool) []sample.KindID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(ids.followed)), func(kind sample.KindID) bool { return len(ids.others[kind]) > 0 != haveOthers })
}

// present returns the id that a sensor has now on its turbine or, if it has gone, its newest.
func (s *sweep) present(id eventID) eventID {
	turbine, newest := s.cat.Farm(id.farm).Turbine(id.Turbine), id
	if s.cat.Has(turbine, id.Kind) {
		return id
	}
	for _, other := range s.others[id.Kind] {
		if id.sensor >= len(other.Places) || other.Places[id.sensor] < 0 || s.followed[other.Kind] == nil {
			continue
		}
		same := id
		if same.Kind, same.sensor = other.Kind, other.Places[id.sensor]; s.cat.Has(turbine, same.Kind) {
			return same
		} else if same.Kind > newest.Kind {
			newest = same
		}
	}
	return newest
}

// waitingStay has been read before those of its sensor's other ids.
type waitingStay struct {
	events.Stay
	hold sample.Time
	of   eventID
}

// followWaiting goes on with the stays that wait. Where two ids have seen one time, the later stay counts.
func (s *sweep) followWaiting() {
	for id, stays := range s.waiting {
		s.at = id
		slices.SortFunc(stays, func(a, b waitingStay) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.of.Kind, b.of.Kind))
		})
		for i := range stays {
			one := &stays[i]
			if i+1 < len(stays) && stays[i+1].From < one.To {
				next := &stays[i+1]
				if next.Value == one.Value && next.Sight == one.Sight {
					next.To = max(next.To, one.To)
				}
				if one.To = next.From; one.To == one.From {
					continue
				}
			}
			s.seenAs = one.of
			s.followersOf(id.Group)[id.sensor].Take(&one.Stay, one.hold, s)
		}
		s.closeGaps()
	}
	clear(s.waiting)
}
