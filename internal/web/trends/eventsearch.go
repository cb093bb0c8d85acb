package trends

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// A search reads the last hour of its span, and then furtherBy times as much, until it has filled its page.
	furtherBy = 8
	// usualLookBack shows each sensor's earlier value, unless it was not seen then.
	usualLookBack = 2 * trend.Step
)

type (
	visitor   = func(*trend.Row) error
	rowReader func(store.Query, visitor) error
)

// eventSearch asks for a page of events.
type eventSearch struct {
	cat     *catalog.Catalog
	places  []store.Query // Only their farms and turbines.
	sensors map[sample.KindID][]bool
	codes   map[sample.KindID][]float64 // Nil is all.
	span    sample.Span
	limit   int
	after   eventID // The last of the page before.
	sensorIDs
}

type eventID struct {
	time sample.Time
	farm int
	sample.Group
	sensor int
}

func (a eventID) compare(b eventID) int {
	return cmp.Or(cmp.Compare(b.time, a.time), a.farm-b.farm, a.Turbine-b.Turbine, cmp.Compare(a.Kind, b.Kind), a.sensor-b.sensor)
}

// A page's name has the span's start too, since that may have been reckoned from now.
const pageName = "%d.%d.%d.%d.%d.%d"

func (q *eventSearch) nextPage(last eventID) string {
	return fmt.Sprintf(pageName, q.span.From, last.time, last.farm, last.Turbine, last.Kind, last.sensor)
}

func (q *eventSearch) turnTo(page string) bool {
	a := &q.after
	_, err := fmt.Sscanf(page, pageName, &q.span.From, &a.time, &a.farm, &a.Turbine, &a.Kind, &a.sensor)
	q.span.To = min(q.span.To, a.time)
	return err == nil && q.nextPage(*a) == page && q.span.From >= 0 && !q.span.Empty() && q.span.Len() <= longestSpan.Start()+1
}

func (q *eventSearch) find(read rowReader) (api.EventLog, error) {
	q.sensorIDs = idsOf(q.cat, q.sensors)
	for length := sample.Hour; ; length *= furtherBy {
		s := newSweep(q, q.span)
		if length < q.span.Len()/4 {
			s.span.From = q.span.To - length
		}
		for _, place := range q.places {
			if err := s.addFarm(place, read); err != nil {
				return api.EventLog{}, err
			}
		}
		if s.found.trim(); s.found.isOver || s.span == q.span {
			return s.page(), nil
		}
	}
}

type foundEvent struct {
	eventID
	events.Change
}

// gapID is what the gaps of a farm's sensors share, if they are listed as one.
type gapID struct {
	span    sample.Span
	farm    int
	reason  string
	changes int
}

type foundGap struct {
	gapID
	sensors map[sample.Group][]int
}

func (a *gapID) compare(b *gapID) int {
	return cmp.Or(cmp.Compare(b.span.To, a.span.To), a.farm-b.farm, cmp.Compare(b.span.From, a.span.From), cmp.Compare(a.reason, b.reason), a.changes-b.changes)
}

// newest keeps the first few of all that it is given.
type newest[T any] struct {
	list    []T
	limit   int
	compare func(a, b T) int
	// next is the first that it has not kept, if isOver.
	next   T
	isOver bool
}

func (n *newest[T]) rulesOut(item T) bool { return n.isOver && n.compare(item, n.next) >= 0 }

func (n *newest[T]) add(item T) {
	if n.rulesOut(item) {
		return
	}
	if n.list = append(n.list, item); len(n.list) > 2*n.limit {
		n.trim()
	}
}

func (n *newest[T]) merge(other *newest[T]) {
	if other.isOver { // It can't be among the first few, but may be the next.
		n.add(other.next)
	}
	for _, item := range other.list {
		n.add(item)
	}
}

func (n *newest[T]) trim() {
	if slices.SortFunc(n.list, n.compare); len(n.list) <= n.limit {
		return
	}
	if next := n.list[n.limit]; !n.isOver || n.compare(next, n.next) < 0 {
		n.next = next
	}
	n.list, n.isOver = n.list[:n.limit], true
}

// sweep is one pass through a search's rows, from the start of a span to its end.
type sweep struct {
	*eventSearch
	span     sample.Span
	from, to trend.Period // What is read for that.
	hasFirst bool         // Some value in the span has none before it.
	found    newest[foundEvent]
	gaps     newest[foundGap]

	at        eventID // The sensor at hand, with no time.
	seenAs    eventID // The id that it had in the stay at hand.
	waiting   map[eventID][]waitingStay
	followers map[sample.Group][]events.Follower
	log       events.Log
	open      map[gapID][]int                  // The gaps of the row at hand.
	shared    map[gapID]map[sample.Group][]int // The sensors of each of gaps.
}

func newSweep(q *eventSearch, span sample.Span) *sweep {
	return &sweep{
		eventSearch: q, span: span, waiting: map[eventID][]waitingStay{}, open: map[gapID][]int{}, shared: map[gapID]map[sample.Group][]int{},
		found: newest[foundEvent]{limit: q.limit, compare: func(a, b foundEvent) int { return a.compare(b.eventID) }},
		gaps:  newest[foundGap]{limit: max(q.limit, usualEvents), compare: func(a, b foundGap) int { return a.compare(&b.gapID) }},
	}
}

// addFarm reads a farm again from further back, if that may show what a sensor said before.
func (s *sweep) addFarm(q store.Query, read rowReader) error {
	farm := newSweep(s.eventSearch, s.span)
	err := farm.readFarm(q, usualLookBack, read)
	if err == nil && farm.hasFirst {
		farm = newSweep(s.eventSearch, s.span)
		err = farm.readFarm(q, events.LookBack, read)
	}
	s.found.merge(&farm.found)
	s.gaps.merge(&farm.gaps)
	return err
}

func (s *sweep) readFarm(q store.Query, lookBack sample.Time, read rowReader) error {
	s.from, s.to = trend.PeriodOf(s.span.From-lookBack), trend.PeriodOf(s.span.To)+2 // One more shows how long a last gap is.
	s.at.farm, s.followers = q.Farm, map[sample.Group][]events.Follower{}
	q.Events = true
	// Stays wait for those of other ids, so they are read a day at a time.
	for haveOthers, turn := range map[bool]trend.Period{false: daysATurn, true: trend.Day} {
		kinds := s.kinds(haveOthers)
		for q.From = s.from; q.From < s.to; q.From = q.To {
			q.To = min(s.to, q.From.Floor(trend.Day)+turn)
			for _, q.Kind = range kinds {
				if err := read(q, s.take); err != nil {
					return err
				}
			}
			s.followWaiting()
		}
	}
	for kind := range s.followed {
		for _, turbine := range q.Turbines {
			s.end(sample.Group{Turbine: turbine, Kind: kind})
		}
	}
	return nil
}

func (s *sweep) followersOf(g sample.Group) []events.Follower {
	if s.followers[g] == nil {
		s.followers[g] = make([]events.Follower, len(s.followed[g.Kind]))
	}
	return s.followers[g]
}

func (s *sweep) take(r *trend.Row) error {
	wanted, followers, mustWait := s.followed[r.Group.Kind], s.followersOf(r.Group), len(s.others[r.Group.Kind]) > 0
	s.at.Group = r.Group
	s.log.Decode(r.Events)
	for sensor, track := range s.log.Tracks[:min(len(s.log.Tracks), len(wanted))] {
		for i := 0; i < len(track) && wanted[sensor]; i++ {
			if s.at.sensor = sensor; mustWait {
				id := s.present(s.at)
				s.waiting[id] = append(s.waiting[id], waitingStay{track[i], s.log.Hold, s.at})
			} else {
				s.seenAs = s.at
				followers[sensor].Take(&track[i], s.log.Hold, s)
			}
		}
	}
	s.closeGaps()
	return nil
}

// end adds the times before a group's first samples and after its last, if its turbine has it.
func (s *sweep) end(g sample.Group) {
	s.at.Group = g
	isFitted, followers := s.cat.Has(s.cat.Farm(s.at.farm).Turbine(g.Turbine), g.Kind), s.followersOf(g)
	for sensor, isWanted := range s.followed[g.Kind] {
		own := &followers[sensor]
		s.at.sensor = sensor
		if own.End(s); !isWanted || !isFitted || sensor >= s.cat.Kinds[g.Kind].Count {
			continue
		}
		seen, hold := own.Seen()
		for _, hole := range (sample.Spans{}).Add(seen).Holes(sample.Span{From: s.from.Start() - 1, To: s.to.Start() - 1}) {
			if end := trend.PeriodOf(hole.From).Span().To; end-hole.From <= hold {
				hole.From = end // The row that has the last sample answers for the rest of its period.
			}
			if hole.Len() > hold || hasWholePeriod(hole) {
				s.Gap(events.Gap{Span: hole})
			}
		}
	}
	s.closeGaps()
}

func hasWholePeriod(span sample.Span) bool {
	return (trend.PeriodOf(span.From) + 1).Span().To <= span.To
}

// Change implements events.Listener. A switch that is first seen off is no news.
func (s *sweep) Change(c events.Change) {
	id, codes := s.seenAs, s.codes[s.seenAs.Kind]
	s.hasFirst = s.hasFirst || c.IsFirst && s.span.Has(c.Time)
	switch id.time = c.Time; {
	case !s.span.Has(c.Time) || s.after.time != 0 && id.compare(s.after) <= 0:
	case s.sensors[id.Kind] == nil:
	case c.IsFirst && c.Value == 0 && s.cat.Kinds[id.Kind].Class == catalog.Switch:
	case codes == nil || slices.Contains(codes, c.Value) || !c.IsFirst && slices.Contains(codes, c.Was):
		s.found.add(foundEvent{id, c})
	}
}

var gapReasons = [...]string{events.Good: api.GapUnseen, events.Unsure: api.GapUnsure, events.Bad: api.GapBadQuality, events.LeftOut: api.GapLeftOut}

// Gap implements events.Listener. Whole seconds let sensors with their own times share one.
func (s *sweep) Gap(g events.Gap) {
	if g.Span.Clip(s.span).Empty() {
		return
	}
	id := gapID{span: g.Span, farm: s.at.farm, reason: gapReasons[g.Sight], changes: g.Changes}
	if g.Sight == events.Good && hasWholePeriod(g.Span) {
		id.reason = api.GapNoRecord
	}
	id.span.From -= max(0, id.span.From) % sample.Second
	if id.span.To += (sample.Second - id.span.To%sample.Second) % sample.Second; g.Sight != events.LeftOut {
		id.span = id.span.Clip(s.span)
	}
	s.open[id] = append(s.open[id], s.at.sensor)
}

// closeGaps joins those of the group at hand to the others' that are alike.
func (s *sweep) closeGaps() {
	for id, sensors := range s.open {
		if s.gaps.rulesOut(foundGap{gapID: id}) {
			continue
		}
		if s.shared[id] == nil {
			s.shared[id] = map[sample.Group][]int{}
			s.gaps.add(foundGap{id, s.shared[id]})
		}
		sensors = append(sensors, s.shared[id][s.at.Group]...)
		slices.Sort(sensors)
		s.shared[id][s.at.Group] = slices.Compact(sensors)
	}
	if clear(s.open); len(s.shared) > 4*s.gaps.limit {
		maps.DeleteFunc(s.shared, func(id gapID, _ map[sample.Group][]int) bool { return s.gaps.rulesOut(foundGap{gapID: id}) })
	}
}
