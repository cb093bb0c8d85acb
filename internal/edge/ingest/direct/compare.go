package direct

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// comparison is how one sensor's readings stand against the farm's logs.
type comparison struct {
	lacking []Reading
	// last is the newest. If the farm has it under another time, it has that time.
	last latest
	// isShared says that another edge has written the newest. That one then sees the value change again.
	isShared bool
	// restates says that the first is a connection's first value, and the one that the farm ends with, under the source time restatedAt.
	restates   bool
	restatedAt sample.Time
	// isOvertaken says that the farm has a later change than the first.
	isOvertaken bool
	// isUnheard says that the farm has had no later sample than the first, in the seconds before these messages.
	isUnheard bool
	// belied says that the farm would end with another value than that, which has the source time beliedAt.
	// Either this connection has yet to sample a change, or the one before it saw the start of a pulse and not its end.
	belied   bool
	beliedAt sample.Time
}

// compare takes a range of the held messages, and returns each sensor's comparison. It leaves out those that fail a test.
// For a takeover, and for a connection's first values, it goes by the farm's last changes. Else it knows only those of the messages' time.
func (r *reader) compare(ctx context.Context, from, to int, isWanted func(sensor int) bool, isTakeover bool) []comparison {
	messages, before := r.held[from:to], slices.Clone(r.latest)
	noteLatest(before, r.held[:from])
	own, compared := roomFor(messages, len(r.Sensors), isWanted), make([]comparison, len(r.Sensors))
	leads := make([]bool, len(r.Sensors)) // Whether own begins with the latest.
	since := messages[0].at - messages[0].Span.Len()
	for i, l := range before {
		// Another connection may sample a moment later, and end before it has this one.
		// An older periodic sample is kept, though before what is gathered. Written again, it would end its sensor's silence.
		isPast := r.isPeriodic[i] && since-l.at > r.Sensors[i].Interval()+sample.Second
		compared[i].last, leads[i] = l, l.connected == messages[0].connected && !isPast
		if l.message = -1; leads[i] && own[i] != nil {
			own[i] = append(own[i], l.Reading)
		}
	}
	hasFirstValues := false
	for at, m := range messages {
		for _, reading := range m.Readings {
			if i := reading.Sensor; own[i] != nil {
				reading.message, hasFirstValues = int32(at), hasFirstValues || reading.Initial
				own[i], compared[i].last = append(own[i], reading), latest{reading, m.connected, m.at}
			}
		}
	}
	searches := r.searchesFor(messages, own, isTakeover || hasFirstValues)
	patience := gatherPatience
	if r.isPast {
		patience = recoveryPatience
	}
	if r.gather(ctx, searches, patience); isTakeover {
		r.relook.note(searches)
	}
	logged, made := r.farmsIn(searches, own)
	r.compareMade(ctx, made, r.held[from:])
	v, kinds := r.rivals(sample.Now()), r.all.Inputs.Sink.Catalog().Kinds
	for i := range r.Sensors {
		s := &r.Sensors[i]
		if len(own[i]) == 0 {
			continue
		}
		c, farms := &compared[i], logged[i]
		if int(s.Kind) < len(kinds) {
			for at := range own[i] {
				own[i][at].flag(&kinds[s.Kind])
			}
			c.last.flag(&kinds[s.Kind])
		}
		first := own[i][0]
		c.isUnheard = !slices.ContainsFunc(farms, func(f Reading) bool { return first.Time < f.Time && f.Time < messages[0].Span.From })
		isCovered := leads[i] || s.OnChange && first.Initial && v.haveRead(first.Sensor, sample.Span{From: first.Time - 1, To: first.Time})
		c.lacking, c.last.Time = lacking(s, withoutLosses(own[i], messages, &v), inTimeOrder(farms), isCovered)
		c.isOvertaken = first.Initial && slices.ContainsFunc(farms, func(f Reading) bool { return f.Time > first.Time && !f.agrees(first) })
		if c.restates = s.OnChange && first.Initial && len(farms) > 0 && farms[len(farms)-1].agrees(first); c.restates {
			c.restatedAt = farms[len(farms)-1].Time
		}
		if at := own[i][len(own[i])-1].message; at >= 0 {
			c.isShared = len(c.lacking) == 0 && !c.last.Lost && !messages[at].offered && !r.share.Has(i)
		}
		if n := len(farms); n > 0 && !farms[n-1].agrees(c.last.Reading) {
			c.beliedAt = farms[n-1].Time
			c.belied = c.beliedAt >= c.last.Time || !slices.ContainsFunc(c.lacking, c.last.Is)
		}
	}
	return compared
}

// roomFor returns an empty list for each wanted sensor, with room for its readings in some messages and one more. The others get nil.
func roomFor(messages []*held, sensors int, isWanted func(sensor int) bool) [][]Reading {
	counts, own := make([]int, sensors), make([][]Reading, sensors)
	for _, m := range messages {
		for i := range m.Readings {
			counts[m.Readings[i].Sensor]++
		}
	}
	for i, n := range counts {
		if isWanted(i) {
			own[i] = make([]Reading, 0, n+1)
		}
	}
	return own
}

// inTimeOrder leaves its argument as it is.
func inTimeOrder(readings []Reading) []Reading {
	if slices.IsSortedFunc(readings, byTime) {
		return readings
	}
	return slices.SortedStableFunc(slices.Values(readings), byTime)
}

// withoutLosses leaves out those of a sensor's that another connection has made up for.
func withoutLosses(own []Reading, messages []*held, v *rivals) (rest []Reading) {
	if !slices.ContainsFunc(own, func(r Reading) bool { return r.Lost }) {
		return own
	}
	for i, r := range own {
		lost := sample.Span{From: r.Time, To: r.Time + 1} // Any time after its message is for loseUnread.
		if i+1 < len(own) && own[i+1].Time > r.Time {
			lost.To = own[i+1].Time
		}
		isExcused := r.Lost && r.message < 0 && v.haveRead(r.Sensor, lost)
		if r.Lost && r.message >= 0 {
			m := messages[r.message]
			lost.To = max(lost.To, m.Span.To)
			isExcused = m.isLossExcused(v, r, lost)
		}
		if !isExcused {
			rest = append(rest, r)
		}
	}
	return rest
}

// flag gives it the quality under which the farm keeps it.
func (r *Reading) flag(kind *catalog.Kind) {
	if !r.Lost {
		r.Quality = kind.QualityOf(r.Value, r.Quality)
	}
}

func byTime(a, b Reading) int { return cmp.Compare(a.Time, b.Time) }

func (r Reading) agrees(other Reading) bool {
	return r.Quality == other.Quality && math.Float64bits(r.Value) == math.Float64bits(other.Value)
}

// Is reports whether two of a sensor's readings say the same of one time.
func (r Reading) Is(other Reading) bool {
	return r.Time == other.Time && r.Lost == other.Lost && r.agrees(other)
}

// lacking returns those of a sensor's readings that the farm has not got, and the time under which it has or will have the last.
// isCovered says that the first is from a time that some edge has kept.
//
// Some servers stamp a value whenever they sample it for a client, so two connections get it under different times.
// Unless the two show that they share their times, a reading is left out if the farm has its counterpart.
func lacking(s *Sensor, own, farms []Reading, isCovered bool) (missing []Reading, lastTime sample.Time) {
	past := 0 // The farm's first sample after the last reading's time. That is nearly always the next one's place.
	find := func(r Reading) (at int, has bool) {
		if at = past; at > 0 && farms[at-1].Time >= r.Time || at < len(farms) && farms[at].Time < r.Time {
			at, _ = slices.BinarySearchFunc(farms, r, byTime)
		}
		for past = at; past < len(farms) && farms[past].Time == r.Time; past++ {
			has = has || farms[past].Is(r)
		}
		return at, has
	}
	inOrder := inTimeOrder(own)
	isOwn := func(t sample.Time) (has bool) {
		i, _ := slices.BinarySearchFunc(inOrder, Reading{Time: t}, byTime)
		for ; i < len(inOrder) && inOrder[i].Time == t; i++ {
			has = has || !inOrder[i].Lost
		}
		return has
	}
	// isOthers reports whether the farm has a sample at some place, under a time that this connection never got.
	isOthers := func(i int) bool { return i >= 0 && i < len(farms) && !isOwn(farms[i].Time) }
	step := s.Interval() * 3 / 2
	for i, r := range own {
		next, has := find(r)
		if lastTime = r.Time; has {
			continue
		}
		wasCovered := i == 0 && isCovered
		// A change's counterpart has its value, and no other reading lies between them.
		isCounterpart := func(at int) bool {
			if !isOthers(at) || !farms[at].agrees(r) {
				return false
			}
			t := farms[at].Time
			isNext := (i == 0 || own[i-1].Time < t && !own[i-1].Lost) && (i+1 == len(own) || own[i+1].Time > t)
			return isNext && (wasCovered || max(t-r.Time, r.Time-t) <= step)
		}
		// A poll's is any of its slot.
		isInSlot := func(at int) bool { return at >= 0 && at < len(farms) && farms[at].Time/s.Period == r.Time/s.Period }
		switch {
		case r.Lost:
			has = wasCovered
		case s.OnChange && isCounterpart(next-1):
			has, lastTime = true, farms[next-1].Time
		case s.OnChange && isCounterpart(next):
			has, lastTime = true, farms[next].Time
		case !s.OnChange && s.Coding != nil && (isInSlot(next-1) || isInSlot(next)):
			has = true
		case wasCovered:
			has = next < len(farms)
		case !s.OnChange:
			has = isOthers(next-1) && isOthers(next) && farms[next].Time-farms[next-1].Time <= step
		}
		if !has {
			missing = append(missing, r)
		}
	}
	return missing, lastTime
}
