package lang

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

var (
	clockFace   = regexp.MustCompile(`^(\d{1,3}):(\d\d)(?::(\d\d))?`)
	runTogether = regexp.MustCompile(`^([a-z]+)(\d+)([a-z]*)$`)
)

func (s *step) timeUnit(n int) sample.Time { return timeUnits[strings.Trim(s.look(n).text, "-.")] }

// duration reads a length of time, such as 10s, "1 min 30 s" or "an hour".
func (s *step) duration() (sample.Time, span) {
	s.skip("over", "of", "for", "the", "last", "past", "window")
	from := s.at
	var total float64
	saysOne := slices.Contains([]string{"last", "past", "per"}, s.tokens[s.at-1].text) && !strings.HasSuffix(s.look(0).text, "s")
	if s.timeUnit(0) != 0 && !saysOne {
		s.stop(s.look(0).span, noFix, "How many? Write a number before '%s', such as '10 %[1]s'.", s.typed(s.look(0).span))
	}
	if half := s.accept("half"); s.accept("a", "an", "one") || s.timeUnit(0) != 0 {
		if total = float64(s.timeUnit(0)); half {
			total /= 2
		}
		if s.next(); total == 0 {
			s.at = from
		}
	}
	var last sample.Time // The unit of the last part.
	for total == 0 || s.look(0).kind == number && s.timeUnit(1) != 0 {
		if s.done() {
			s.stop(s.rest(), noFix, "'%s' needs a time, such as 10s or 10 min.", s.typed(s.since(0)))
		}
		at := s.look(0).span
		x := s.number(nil, "a time, such as 10s or 10 min,")
		if s.timeUnit(0) == 0 {
			s.refuseClockFace(at)
			s.refuseRunTogether(at)
			if near := nearest(s.look(0).text, slices.Sorted(maps.Keys(timeUnits))); near != "" && !s.sees(stepWords) {
				s.stop(s.look(0).span, near, "I don't know the time '%s'. Did you mean '%s'?", s.typed(s.look(0).span), near)
			}
			if s.head == everyHead { // It takes no seconds.
				s.stop(at, decimal(x)+" min", "%s or %s? Write '%[3]s min' or '%[3]s h'. The offer takes minutes.", lengthIn(x, "minute"), lengthIn(x, "hour"), decimal(x))
			}
			s.stop(at, decimal(x)+"s", "%s or %s? Write '%[3]ss' or '%[3]s min'. The offer takes seconds.", lengthIn(x, "second"), lengthIn(x, "minute"), decimal(x))
		}
		if x <= 0 {
			s.stop(at, noFix, "A time must be more than zero.")
		}
		if last != 0 && s.timeUnit(0) >= last {
			s.stop(s.since(from).to(s.look(0).span), noFix, "There are two times here. Keep one of them.")
		}
		last = s.timeUnit(0)
		total += x * float64(last)
		s.at++
	}
	s.refuseBareRest(from, last)
	if total < float64(sample.Millisecond) {
		s.stop(s.since(from), noFix, "The shortest time is 1 ms.")
	}
	return sample.Time(math.Round(min(total, 1e18)/1e3)) * 1e3, s.since(from)
}

// lengthIn writes "1 second" or "1.5 seconds".
func lengthIn(x float64, unit string) string {
	if x != 1 {
		unit += "s"
	}
	return decimal(x) + " " + unit
}

// refuseClockFace stops at a time such as 1:30, which has two readings, or 1:30:00. first is its first number.
func (s *step) refuseClockFace(first span) {
	parts := clockFace.FindStringSubmatch(s.text[first.start:])
	if parts == nil {
		return
	}
	at := span{first.start, first.start + len(parts[0])}
	var count [3]sample.Time
	for i, digits := range parts[1:] {
		n, _ := strconv.Atoi(digits)
		count[i] = sample.Time(n)
	}
	long := lasting(count[0]*sample.Hour + count[1]*sample.Minute + count[2]*sample.Second)
	if parts[3] != "" {
		s.stop(at, long, "Write a time with its unit. Did you mean '%s'?", long)
	}
	short := lasting(count[0]*sample.Minute + count[1]*sample.Second)
	s.stop(at, noFix, "'%s' could be hours and minutes, or minutes and seconds. Write '%s' or '%s'.", s.typed(at), long, short)
}

// smallerUnits has how to write the unit that follows another in a time.
var smallerUnits = map[sample.Time]string{sample.Hour: " min", sample.Minute: "s"}

// refuseRunTogether stops at "1h30" or "1m30s". first is its first number.
func (s *step) refuseRunTogether(first span) {
	parts := runTogether.FindStringSubmatch(s.look(0).text)
	if parts == nil || smallerUnits[timeUnits[parts[1]]] == "" {
		return
	}
	whole := s.typed(first) + parts[1] + " " + parts[2] + cmp.Or(parts[3], smallerUnits[timeUnits[parts[1]]])
	s.stop(first.to(s.look(0).span), whole, "Write each part of a time by itself, with its unit. Did you mean '%s'?", whole)
}

// refuseBareRest stops at the 30 of "1 min 30", and offers the next smaller unit.
func (s *step) refuseBareRest(from int, last sample.Time) {
	smaller, rest := smallerUnits[last], s.look(0)
	if smaller == "" || rest.kind != number || s.look(1).text == "times" {
		return
	}
	whole := s.typed(s.since(from)) + " " + rest.text + smaller
	s.stop(s.since(from).to(rest.span), whole, "The %s needs a unit too. Did you mean '%s'?", rest.text, whole)
}

// hold reads the time of a "for", "times in" or "clear after".
func (s *step) hold() sample.Time {
	s.skip("at", "least", "more", "longer", "than")
	t, at := s.duration()
	if t > MaxTrendLookBack {
		s.stop(at, noFix, "A rule can wait %s at most.", lasting(MaxTrendLookBack))
	}
	s.noteTime(t, at)
	return t
}
