package direct

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edges compare most when they are busiest. So a comparison reads the logs only around its own messages, however old those are.

const (
	// gatherPatience is how long a reader waits for an edge that hangs. What it could not see is then written again, and a takeover is repeated.
	gatherPatience = 300 * time.Millisecond
	// arrivesWithin is how much earlier or later another edge may have got a sample, where only its arrival can find it.
	arrivesWithin = 3 * sample.Second
	// redatedWithin is how long after a clock is set the logs may have samples under the offset before it.
	redatedWithin = sample.Minute
)

// search is one read of the farm's logs, for kinds that are alike.
type search struct {
	searchSort
	kinds   []sample.KindID
	span    sample.Span
	entries []log.Entry
	isWhole bool // No entry is only on edges that did not answer.
}

type searchSort struct {
	// isExact says that the samples are looked for at their own times. The others are where they have arrived.
	isExact, onChange bool
	pace              int // Slower kinds need a longer span.
}

func paceOf(interval sample.Time) int {
	pace, _ := slices.BinarySearch([]sample.Time{200 * sample.Millisecond, sample.Second}, interval)
	return pace
}

// searchesFor takes some messages, and the readings that are to be compared, by sensor. With toPresent, it also looks for all later changes.
func (r *reader) searchesFor(messages []*held, own [][]Reading, toPresent bool) (searches []*search) {
	first, last, clocks := messages[0], messages[len(messages)-1], r.all.Inputs.Sink.Clocks(r.Turbine)
	since, until := first.at-first.Span.Len(), last.read+arrivesWithin
	if r.isPast {
		until = last.read + sample.Minute
	}
	for from, to := 0, 0; from < len(own); from = to {
		s := &r.Sensors[from]
		sort, exact, isWanted := searchSort{!s.OnChange, s.OnChange, paceOf(s.Interval())}, sample.Span{}, false
		for to = from; to < len(own) && r.Sensors[to].Kind == s.Kind; to++ {
			if len(own[to]) > 0 && sort.isExact {
				var span sample.Span
				span, sort.isExact = r.Sensors[to].placeInLogs(own[to], first, last, clocks)
				exact = exact.Hull(span)
			}
			isWanted = isWanted || len(own[to]) > 0
		}
		span := sample.Span{From: since - max(arrivesWithin, 3*s.Interval()), To: until}
		switch {
		case !isWanted:
			continue
		case sort.isExact:
			span = exact
		case s.OnChange && toPresent && !r.isPast:
			span.To = sample.Now() + sample.Minute
		}
		if !sort.isExact {
			sort.pace = max(sort.pace, paceOf(sample.Second))
		}
		at := slices.IndexFunc(searches, func(other *search) bool { return other.searchSort == sort })
		if at < 0 {
			at, searches = len(searches), append(searches, &search{searchSort: sort})
		}
		searches[at].kinds, searches[at].span = append(searches[at].kinds, s.Kind), searches[at].span.Hull(span)
	}
	return searches
}

// placeInLogs returns the farm times of a periodic sensor's readings and their neighbours. It reports false unless that is plain:
// they are as new as their messages, no offset is due or has just been set, and no edge can have made samples between them.
func (s *Sensor) placeInLogs(own []Reading, first, last *held, clocks []records.Clock) (_ sample.Span, isPlain bool) {
	times := sample.Span{From: own[0].Time, To: own[0].Time}
	for i := range own {
		one := &own[i]
		if one.Initial || one.Lost || one.Age != 0 {
			return times, false
		}
		times.From, times.To = min(times.From, one.Time), max(times.To, one.Time)
	}
	isTimely := times.From > first.Span.From-records.OnTime-s.Period && times.To < last.Span.To+records.OnTime
	mayBeQuiet := s.MayBeSteady && own[len(own)-1].message < 0
	c := records.LastClock(clocks, s.id(), sample.Forever)
	if c != nil {
		isTimely = isTimely && c.From < times.From && c.At < first.read-redatedWithin
		times.From, times.To = times.From+c.Offset, times.To+c.Offset
	}
	isTimely = isTimely && times.From > first.read-farBehind && times.To < last.read+records.OnTime
	return sample.Span{From: times.From - 2*s.Period, To: times.To + 2*s.Period}, isTimely && !mayBeQuiet
}

// gather makes the searches side by side, so that an edge which hangs is waited for once.
func (r *reader) gather(ctx context.Context, searches []*search, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var reads sync.WaitGroup
	for _, s := range searches {
		reads.Go(func() {
			s.entries, s.isWhole = r.all.Inputs.Sink.GatherWhole(ctx, log.Query{Turbine: r.Turbine, Kinds: sample.KindsOf(s.kinds...), Span: s.span, Arrived: !s.isExact})
		})
	}
	reads.Wait()
}

// relook is when a takeover is repeated because it may not have seen the farm's last changes. It waits twice as long each time.
type relook struct{ at, after sample.Time }

// note takes a takeover's searches.
func (l *relook) note(searches []*search) {
	if slices.ContainsFunc(searches, func(s *search) bool { return s.onChange && !s.isWhole }) {
		l.after = min(max(2*l.after, sample.Second/2), sample.Minute)
		l.at = sample.Now() + l.after
	} else {
		*l = relook{}
	}
}

func (l *relook) isDue(now sample.Time) bool { return l.at != 0 && now >= l.at }

// farmsIn returns the samples that some searches have found, and the made ones among those, by sensor. It takes how many to expect.
func (d *Device) farmsIn(searches []*search, own [][]Reading) (farms, made [][]Reading) {
	farms, made = make([][]Reading, len(d.Sensors)), make([][]Reading, len(d.Sensors))
	for _, s := range searches {
		firstOf := slices.Repeat([]int{-1}, int(slices.Max(s.kinds))+1) // Its first sensor's place, by kind.
		for i := range d.Sensors {
			if kind := d.Sensors[i].Kind; d.Sensors[i].Index == 0 && slices.Contains(s.kinds, kind) {
				firstOf[kind] = i
			}
		}
		var unsure map[sample.KindID]bool
		if s.onChange { // The rest are only signs of life.
			s.entries = slices.DeleteFunc(s.entries, func(e log.Entry) bool { return e.Flags == 0 })
		} else {
			isWanted := func(kind sample.KindID) bool { return int(kind) < len(firstOf) && firstOf[kind] >= 0 }
			unsure = series.AsLogged(s.entries, isWanted, func(kind sample.KindID, r *series.Reading) {
				if i := firstOf[kind] + int(r.Sensor); int(r.Sensor) < d.Sensors[firstOf[kind]].Sensors && len(own[i]) > 0 {
					if farms[i] == nil {
						farms[i] = make([]Reading, 0, len(own[i])*5/4+8)
					}
					farms[i] = append(farms[i], Reading{Time: r.Time, Value: r.Value, Quality: r.Quality})
				}
			})
		}
		for _, kind := range s.kinds {
			if first := firstOf[kind]; s.onChange || unsure[kind] {
				for i, points := range series.Samples(s.entries, d.Sensors[first].Shape) {
					farms[first+i] = atSource(points)
				}
				d.noteMadeIn(made, first, s.entries)
			}
		}
	}
	return farms, made
}

func atSource(points []sample.Point) []Reading {
	readings := make([]Reading, len(points))
	for i, p := range points {
		readings[i] = Reading{Time: p.Time - p.Offset, Value: p.Value, Quality: p.Quality}
	}
	return readings
}
