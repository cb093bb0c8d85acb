package series

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// mostDated is about how many bytes of a kind's samples are unpacked at once to be dated. They take ten times as much then.
const mostDated = 8 << 20

// stamped is a kind's samples that came with times of their own, and have not been voided.
type stamped struct {
	shape Shape
	// Each sensor's first few may be repeated by carries, and the rest are from entries, in that order.
	repeated        []logged
	entries         []*log.Entry
	senders         map[log.ID]uint32
	overtakings     overtakings
	filing          *filing  // Nil unless the kind has had other ids.
	gateway, source []uint32 // Each sensor's last, or zero. unpack finds those.
	// dates is what each sensor's samples in entries were left with.
	dates [][]dateRun
}

// dateRun is samples in a row that are dated alike.
type dateRun struct {
	offset     sample.Time
	unverified bool
	count      int
}

func (c *corrector) read(shape Shape) *stamped {
	own, repeated := standing(c.entries, shape.Kind)
	for i := range repeated {
		repeated[i].arrived = min(repeated[i].arrived, c.terms.Settled)
	}
	s := &stamped{shape: shape, repeated: repeated, senders: c.senders, gateway: make([]uint32, shape.Sensors), source: make([]uint32, shape.Sensors), dates: make([][]dateRun, shape.Sensors)}
	s.entries, s.filing = c.withFormer(shape.Kind, own)
	for _, e := range c.entries {
		s.overtakings.add(e, shape.Kind)
	}
	return s
}

// sensors ranges over each one's samples, and keeps only the dates that they are given. Of a backlog, it unpacks a few sensors at a time.
func (s *stamped) sensors(yield func(int, []dating.Sample) bool) {
	bytes := 1
	for _, e := range s.entries {
		for kind, section := range e.FieldSections {
			if kind == s.shape.Kind {
				bytes += len(section)
			}
		}
	}
	width := max(1, s.shape.Sensors*mostDated/bytes)
	for first := 0; first < s.shape.Sensors; first += width {
		all, carried := s.unpack(first, min(width, s.shape.Sensors-first))
		for i, samples := range all {
			if !yield(first+i, samples) {
				return
			}
			s.dates[first+i] = datesOf(samples[carried[i]:])
		}
	}
}

// unpack returns the samples of some sensors, and how many of each one's are from carries.
func (s *stamped) unpack(first, count int) (samples [][]dating.Sample, carried []int) {
	samples, carried = make([][]dating.Sample, count), make([]int, count)
	add := func(r *Reading, as dating.Sample, sender uint32) {
		if !s.takes(r) {
			return
		}
		s.gateway[r.Sensor] = cmp.Or(r.Gateway, sender, s.gateway[r.Sensor])
		s.source[r.Sensor] = r.Source
		if i := int(r.Sensor) - first; 0 <= i && i < count {
			as.Stamp, as.Offset, as.Says, as.IsBirth = r.Time, r.Offset, r.says(), r.Mode == Last
			samples[i] = append(samples[i], as)
		}
	}
	for i := range s.repeated {
		add(&s.repeated[i].Reading, dating.Sample{Arrived: s.repeated[i].arrived}, 0)
	}
	for i := range samples {
		carried[i] = len(samples[i])
	}
	var as dating.Sample
	var leg Leg
	var last sample.Time
	for _, e := range s.entries {
		as = dating.Sample{Arrived: max(as.Arrived, e.Arrived), Paced: e.Paced, InOrder: e.InOrder, Final: e.Final, Unverified: e.Timing != ""}
		sender, isFirst := s.senders[e.ID], true
		for r := range readingsOf(e, s.shape.Kind) {
			if isFirst && r.hasLeg() { // What comes together is taken for one message, and a twin's legs may come in one instant.
				if leg != 0 && leg != r.legName() && e.Arrived == last {
					as.Arrived++
				}
				leg, last, isFirst = r.legName(), e.Arrived, false
			}
			add(r, as, sender)
		}
	}
	return samples, carried
}

func (s *stamped) takes(r *Reading) bool {
	return r.HasTime() && int(r.Sensor) < s.shape.Sensors && !s.overtakings.takeBack(r)
}

func datesOf(samples []dating.Sample) (runs []dateRun) {
	for _, s := range samples {
		if n := len(runs); n == 0 || runs[n-1].offset != s.Offset || runs[n-1].unverified != s.Unverified {
			runs = append(runs, dateRun{offset: s.Offset, unverified: s.Unverified})
		}
		runs[len(runs)-1].count++
	}
	return runs
}

// redated calls f with each entry's samples under their new offsets, whether any is unverified, and whether the entry says otherwise.
func (s *stamped) redated(f func(e *log.Entry, samples []Reading, unverified, differs bool)) {
	cursors := make([]struct{ run, used int }, s.shape.Sensors)
	var samples []Reading
	for _, e := range s.entries {
		samples = samples[:0]
		var unverified, differs bool
		for r := range readingsOf(e, s.shape.Kind) {
			if r.IsSample() {
				samples = append(samples, *r)
			}
			if !s.takes(r) {
				continue
			}
			at := &cursors[r.Sensor]
			right := s.dates[r.Sensor][at.run]
			samples[len(samples)-1].Offset, differs = right.offset, differs || right.offset != r.Offset
			unverified = unverified || right.unverified
			if at.used++; at.used == right.count {
				at.run, at.used = at.run+1, 0
			}
		}
		f(e, samples, unverified, differs || len(samples) > 0 && unverified != (e.Timing != ""))
	}
}
