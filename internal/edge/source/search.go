package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Most looks are at backlogs of right clocks, which call for look after look. So each first searches for evidence, in slices of
// the samples' own times. It holds one slice, however fast they came, and goes on from where the last look's search stopped.

const (
	// sliceSamples is about how many a slice has, at the declared rates.
	sliceSamples = 1 << 20
	// A sample takes gatheredSize while a look has it, since another log's copy may come too.
	gatheredSize = 2 * loggedSize
	// The next entries are likely to meet those that came within growsWithin of the last.
	growsWithin = 5 * sample.Second
	// searchKeptFor is how long a lane remembers its last look's searches.
	searchKeptFor = 2 * sample.Minute
)

// searched is a search of one gateway's kinds that has found nothing up to some stamp.
type searched struct {
	series.Search
	shapes  []series.Shape
	through sample.Time
	entries tally // Those that it has seen some of.
}

// tally tells one set of entries from another.
type tally struct{ count, sum uint64 }

// named has the kinds that each of some entries has, in any log.
type named map[log.ID]sample.Kinds

// namesIn takes those that meet a span.
func namesIn(entries []log.Entry, kinds sample.Kinds, span sample.Span) named {
	names := named{}
	for i := range entries {
		if e := &entries[i]; !e.Span.Clip(span).Empty() {
			names[e.ID] = names[e.ID].Or(e.Kinds.And(kinds))
		}
	}
	return names
}

func tallyThrough(entries []log.Entry, through sample.Time) (t tally) {
	for id := range namesIn(entries, "", sample.Span{From: -sample.Forever, To: through}) {
		mixed := (id.Taker ^ id.Number*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
		t.count, t.sum = t.count+1, t.sum+(mixed^mixed>>29)
	}
	return t
}

// isPlain takes the headers of all that a look is at, and reports whether it is sure that dating would change nothing.
func (l *look) isPlain(ctx context.Context, of *subject, headers []log.Entry) bool {
	if series.IsEvident(headers, of.lineages, of.terms) {
		return false
	}
	byGateway := map[sample.Kinds][]series.Shape{}
	var gateways []sample.Kinds
	for _, shape := range of.shapes {
		kinds := l.table.LaneOf(sample.Group{Turbine: l.turbine, Kind: shape.Kind}).Kinds
		if byGateway[kinds] = append(byGateway[kinds], shape); len(byGateway[kinds]) == 1 {
			gateways = append(gateways, kinds)
		}
	}
	l.lock()
	earlier := l.dates.searches
	l.unlock()
	var searches []searched
	var isUnsettled bool
	for _, kinds := range gateways {
		s := searched{shapes: byGateway[kinds], through: -sample.Forever}
		own := slices.DeleteFunc(slices.Clone(headers), func(e log.Entry) bool { return !e.Kinds.Meets(kinds) })
		for _, one := range earlier {
			if slices.Equal(one.shapes, s.shapes) && one.entries == tallyThrough(own, one.through) {
				s = one
			}
		}
		found, unsettled := l.search(ctx, &s, own, of)
		if found {
			return false
		}
		searches, isUnsettled = append(searches, s), isUnsettled || unsettled
	}
	l.mayChange = l.mayChange || isUnsettled
	l.lock()
	defer l.unlock()
	l.dates.searches, l.dates.searchedAt = searches, sample.Now()
	return true
}

// search goes through the rest of some entries, and moves s on to where the next are likely to begin.
// It also reports true if it can't read them all.
func (l *look) search(ctx context.Context, s *searched, headers []log.Entry, of *subject) (found, unsettled bool) {
	var stamps sample.Spans
	for i := range headers {
		stamps.Put(headers[i].Span)
	}
	search, growsFrom := s.Clone(), growingFrom(headers)
	for from := s.through; len(stamps) > 0 && from < stamps[len(stamps)-1].To; {
		slice := sliceFrom(stamps.Clip(sample.Span{From: from, To: sample.Forever})[0].From, headers, s.shapes)
		if slice.From < growsFrom {
			slice.To = min(slice.To, growsFrom)
		}
		for part := range stamps.Within(slice) {
			slice.To = part.To
		}
		if l.searchSlice(ctx, &search, slice, headers, s.shapes, of) {
			return true, false
		}
		if from = slice.To; from <= growsFrom {
			s.Search, s.through = search.Clone(), from
		}
	}
	s.entries = tallyThrough(headers, s.through)
	return search.End()
}

// growingFrom returns the earliest stamp of the last entries to come with periodic samples or signs of life.
func growingFrom(headers []log.Entry) sample.Time {
	last, from := -sample.Forever, sample.Forever
	for i := range headers {
		if headers[i].Flags == 0 {
			last = max(last, headers[i].Arrived)
		}
	}
	for i := range headers {
		if e := &headers[i]; e.Flags == 0 && e.Arrived >= last-growsWithin {
			from = min(from, e.Span.From)
		}
	}
	return from
}

// sliceFrom returns the one that begins at some stamp. An entry is read for each that it meets, so none is much shorter than those.
func sliceFrom(from sample.Time, headers []log.Entry, shapes []series.Shape) sample.Span {
	length := sample.Time(sliceSamples / samplesASecond(shapes) * float64(sample.Second))
	for i := range headers {
		if e := &headers[i]; e.Flags == 0 && e.Span.Has(from+1) {
			length = max(length, e.Span.Len()/2)
		}
	}
	return sample.Span{From: from, To: from + max(length, sample.Second)}
}

// samplesASecond counts a report-on-change sensor as one.
func samplesASecond(shapes []series.Shape) float64 {
	rate := 1.0
	for _, shape := range shapes {
		if shape.OnChange {
			rate += float64(shape.Sensors)
		} else {
			rate += float64(shape.Sensors) / shape.Period.Seconds()
		}
	}
	return rate
}

func (l *look) searchSlice(ctx context.Context, search *series.Search, slice sample.Span, headers []log.Entry, shapes []series.Shape, of *subject) (found bool) {
	kinds := kindsOf(shapes)
	wanted := namesIn(headers, kinds, slice)
	ctx, leave := sched.Hold(ctx, int(samplesASecond(shapes)*slice.Len().Seconds())*gatheredSize)
	defer leave()
	entries := slices.DeleteFunc(l.Keeper.Gather(ctx, log.Query{Turbine: l.turbine, Kinds: kinds, Span: slice, OnlyField: true}).Entries, func(e log.Entry) bool {
		_, isWanted := wanted[e.ID]
		return !isWanted
	})
	got := namesIn(entries, kinds, slice)
	for id, kinds := range wanted {
		if !kinds.Within(got[id]) {
			return true
		}
	}
	turn, err := sched.Take(ctx)
	if err != nil {
		return true
	}
	defer turn.Leave()
	terms := of.terms
	terms.Yield = turn.Yield
	return search.Finds(entries, shapes, slice, terms)
}

// samplesIn returns about how many some entries have, at the declared rates.
func samplesIn(headers []log.Entry, shapes []series.Shape) (samples int) {
	seen := map[log.ID]sample.Kinds{}
	for i := range headers {
		e := &headers[i]
		if kinds := e.Kinds.Minus(seen[e.ID]); e.Flags == 0 {
			seen[e.ID] = seen[e.ID].Or(kinds)
			for _, shape := range shapes {
				if !shape.OnChange && kinds.Has(shape.Kind) {
					samples += shape.Sensors * int(1+e.Span.Len()/shape.Period)
				}
			}
		}
	}
	return samples
}
