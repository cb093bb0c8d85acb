package sample

import "slices"

// Weaver is a Builder for runs of one kind in which each sensor, or each few, have their own. It joins those of the
// same sensors, whatever lies between them. A run's header is larger than the few samples that one message has of a sensor.
type Weaver struct {
	data []byte
	// open has the last run of some sensors, at the index of their first. owners says for each sensor where its own is, plus one.
	open   []strand
	owners []int
}

// strand is a run that may grow. Its times and values are in its own buffers.
type strand struct {
	Run
	times []byte
}

// fewRows is the most that a run may have, for its times to be spelt out in place of a header.
const fewRows = 12

// Add takes a run that follows all earlier ones of its sensors.
func (w *Weaver) Add(r *Run) {
	if r.Count == 0 {
		return
	}
	if more := r.First + r.Sensors - len(w.open); more > 0 {
		w.open, w.owners = slices.Grow(w.open, more)[:len(w.open)+more], append(w.owners, make([]int, more)...)
	}
	s := &w.open[r.First]
	if s.join(r) {
		return
	}
	for sensor := r.First; sensor < r.First+r.Sensors; sensor++ {
		if owner := w.owners[sensor]; owner != 0 {
			w.end(&w.open[owner-1])
		}
		w.owners[sensor] = r.First + 1
	}
	values := append(s.Values[:0], r.Values...)
	if s.Run = *r; r.Times != nil {
		s.times = append(s.times[:0], r.Times...)
		s.Times = s.times
	}
	s.Values = values
}

// end moves a strand's run, if it has one, to those that are done.
func (w *Weaver) end(s *strand) {
	if s.Count > 0 {
		clear(w.owners[s.First : s.First+s.Sensors])
		w.data, s.Count, s.Quality = s.Append(w.data), 0, nil
	}
}

// join reports whether a run continues the strand, which then has it.
func (s *strand) join(r *Run) bool {
	if s.Count == 0 || !s.isNumberedOnBy(r) {
		return false
	}
	if step, isEven := s.stepTo(r); isEven {
		s.Step = step
	} else {
		if r.Start <= s.End() || s.Times == nil && s.Count > fewRows || r.Times == nil && r.Count > fewRows {
			return false
		}
		if s.Times == nil {
			s.times = s.appendTimes(s.times[:0])
		}
		s.times = r.appendTimes(s.times)
		s.Times, s.Step = s.times, 0
	}
	s.Count, s.Values = s.Count+r.Count, append(s.Values, r.Values...)
	return true
}

func (r *Run) appendTimes(dst []byte) []byte {
	if r.Times != nil {
		return append(dst, r.Times...)
	}
	for row := range r.Count {
		dst = le.AppendUint64(dst, uint64(r.Time(row)))
	}
	return dst
}

// Bytes returns the encoded runs, which are the caller's own. The Weaver is then empty, and keeps only its strands' buffers.
func (w *Weaver) Bytes() []byte {
	size := 0
	for i := range w.open {
		if s := &w.open[i]; s.Count > 0 {
			size += HeaderSize + len(s.Times) + len(s.Values) + len(s.Quality)
		}
	}
	w.data = slices.Grow(w.data, size)
	for i := range w.open {
		w.end(&w.open[i])
	}
	runs := w.data
	w.data, w.open, w.owners = nil, w.open[:0], w.owners[:0]
	return runs
}
