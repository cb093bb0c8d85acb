package codec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

var le = binary.LittleEndian

// table is adjacent sensors that share all their times and sequence numbers.
type table struct {
	first   int
	wide    bool
	stretch []stretch
	times   []int64
	columns [][]int64 // Each value's ordered bits.
	quality [][]byte  // Nil when all are good.
}

// stretch is rows whose sequence numbers follow each other.
type stretch struct {
	rows        int
	incarnation uint32
	seq         uint64
	offset      sample.Time
}

// continuedBy ignores the numbers of samples that came with none. They start again in each stretch of a channel.
func (s *stretch) continuedBy(r *sample.Run) bool {
	follows := s.seq+uint64(s.rows) == r.Seq || r.Incarnation >= sample.Stepped
	return follows && s.incarnation == r.Incarnation && s.offset == r.Offset
}

// addStretch counts a run's rows.
func (t *table) addStretch(r *sample.Run) {
	if last := len(t.stretch) - 1; last >= 0 && t.stretch[last].continuedBy(r) {
		t.stretch[last].rows += r.Count
	} else {
		t.stretch = append(t.stretch, stretch{r.Count, r.Incarnation, r.Seq, r.Offset})
	}
}

// makeRoom is for the rows that have been counted.
func (t *table) makeRoom(r *room) {
	rows := 0
	for _, s := range t.stretch {
		rows += s.rows
	}
	t.times = r.ints.empty(rows)
	for i := range t.columns {
		t.columns[i] = r.ints.empty(rows)
	}
}

// addRows appends a run's, for the table's sensors.
func (t *table) addRows(r *sample.Run) {
	had := len(t.times)
	for row := range r.Count {
		t.times = append(t.times, int64(r.Time(row)))
	}
	if t.quality == nil && slices.ContainsFunc(r.Quality, func(q byte) bool { return q != 0 }) {
		t.quality = make([][]byte, len(t.columns))
		for i := range t.quality {
			t.quality[i] = make([]byte, had)
		}
	}
	for i := range t.columns {
		at, column := t.first+i-r.First, t.columns[i]
		for row := range r.Count {
			if cell := row*r.Sensors + at; t.wide {
				column = append(column, ordered(int64(le.Uint64(r.Values[8*cell:]))))
			} else {
				column = append(column, int64(ordered32(int32(le.Uint32(r.Values[4*cell:])))))
			}
			if t.quality != nil {
				t.quality[i] = append(t.quality[i], byte(r.QualityAt(row, at)))
			}
		}
		t.columns[i] = column
	}
}

// tabulate turns runs into as few tables as it can. A sensor's tables are in time order.
func tabulate(own *room, runs []byte) (kind sample.KindID, tables []*table) {
	type shape struct {
		first, sensors int
		wide           bool
	}
	var last shape
	isOneShape, sensors := true, 0
	for r := range sample.Runs(runs) {
		next := shape{r.First, r.Sensors, r.Wide}
		kind, last, isOneShape, sensors = r.Kind, next, isOneShape && (sensors == 0 || next == last), max(sensors, r.First+r.Sensors)
	}
	width := 1
	if isOneShape {
		width = last.sensors
	}
	// The tables are first made, and their rows counted.
	open := make([]*table, sensors)
	for r := range sample.Runs(runs) {
		for first := r.First; first < r.First+r.Sensors; first += width {
			if t := open[first]; t == nil || t.wide != r.Wide {
				open[first] = &table{first: first, wide: r.Wide, columns: make([][]int64, width)}
				tables = append(tables, open[first])
			}
			open[first].addStretch(r)
		}
	}
	clear(open)
	unfilled := tables
	for r := range sample.Runs(runs) {
		for first := r.First; first < r.First+r.Sensors; first += width {
			if t := open[first]; t == nil || t.wide != r.Wide {
				open[first], unfilled = unfilled[0], unfilled[1:]
				open[first].makeRoom(own)
			}
			open[first].addRows(r)
		}
	}
	slices.SortStableFunc(tables, func(a, b *table) int { return a.first - b.first })
	joined := tables[:0]
	for _, t := range tables {
		if n := len(joined) - 1; n >= 0 && joined[n].first+len(joined[n].columns) == t.first && joined[n].wide == t.wide &&
			(joined[n].quality == nil) == (t.quality == nil) && slices.Equal(joined[n].stretch, t.stretch) && slices.Equal(joined[n].times, t.times) {
			joined[n].columns, joined[n].quality = append(joined[n].columns, t.columns...), append(joined[n].quality, t.quality...)
		} else {
			joined = append(joined, t)
		}
	}
	return kind, joined
}

// clone copies all that coding writes to.
func (t *table) clone(r *room) *table {
	c := &table{first: t.first, wide: t.wide, stretch: slices.Clone(t.stretch), times: r.ints.clone(t.times), columns: make([][]int64, 0, len(t.columns))}
	for _, column := range t.columns {
		c.columns = append(c.columns, r.ints.clone(column))
	}
	for _, column := range t.quality {
		c.quality = append(c.quality, slices.Clone(column))
	}
	return c
}

func (t *table) equal(o *table) bool {
	return t.first == o.first && t.wide == o.wide && slices.Equal(t.stretch, o.stretch) && slices.Equal(t.times, o.times) &&
		slices.EqualFunc(t.columns, o.columns, slices.Equal) && slices.EqualFunc(t.quality, o.quality, slices.Equal)
}

// appendRuns appends one run for each stretch.
func (t *table) appendRuns(dst []byte, kind sample.KindID) []byte {
	lo := 0
	for _, s := range t.stretch {
		times := t.times[lo : lo+s.rows]
		r := sample.Run{
			Kind: kind, First: t.first, Sensors: len(t.columns), Count: s.rows, Wide: t.wide,
			Incarnation: s.incarnation, Seq: s.seq, Offset: s.offset, Start: sample.Time(times[0]),
		}
		if step, even := evenStep(times); even {
			r.Step = sample.Time(step)
		} else {
			r.Times, _ = binary.Append(nil, le, times) // It fails only for a type without a size.
		}
		r.Values = make([]byte, s.rows*r.Sensors*r.Width())
		if t.quality != nil {
			r.Quality = make([]byte, s.rows*r.Sensors)
		}
		for i, column := range t.columns {
			for row, v := range column[lo : lo+s.rows] {
				cell := row*r.Sensors + i
				if t.wide {
					le.PutUint64(r.Values[8*cell:], uint64(ordered(v)))
				} else {
					le.PutUint32(r.Values[4*cell:], uint32(ordered32(int32(v))))
				}
				if t.quality != nil {
					r.Quality[cell] = t.quality[i][lo+row]
				}
			}
		}
		dst, lo = r.Append(dst), lo+s.rows
	}
	return dst
}

func evenStep(times []int64) (step int64, even bool) {
	if len(times) > 1 {
		step = times[1] - times[0]
	}
	for i, t := range times[1:] {
		if t-times[i] != step || step <= 0 {
			return 0, false
		}
	}
	return step, true
}

// tableModels is what the tables of one block learn from each other.
type tableModels struct {
	firsts, sensors, stretches, rows, incarnations, seqs, offsets, starts, steps, jitter, qualities sizes
	wide, even, flagged, far                                                                        chance
	sameQuality                                                                                     [2]chance
	last                                                                                            stretch
	next                                                                                            int
	start, step                                                                                     int64
	room                                                                                            *room
	left                                                                                            int     // Values that the block may still hold.
	values, offs                                                                                    columns // Of the table in hand: its values, and its times' distances from a line.
	unwritten                                                                                       int     // Values.
}

// table codes t, which is empty when reading. It reports false if the bytes can't be a table.
func (c *coder) table(m *tableModels, t *table) bool {
	t.first = m.next + int(c.number(&m.firsts, int64(t.first-m.next)))
	sensors, stretches := 1+c.number(&m.sensors, int64(len(t.columns)-1)), 1+c.number(&m.stretches, int64(len(t.stretch)-1))
	t.wide = c.flag(&m.wide, t.wide)
	if t.first < 0 || t.first > math.MaxUint16 || sensors < 1 || sensors > math.MaxUint16 || stretches < 1 || stretches > int64(m.left) {
		return false
	}
	m.next = t.first + int(sensors)
	rows := 0
	for i := range int(stretches) {
		if c.mode == reading {
			t.stretch = append(t.stretch, stretch{})
		}
		s, expected := &t.stretch[i], m.last.seq
		if i > 0 {
			expected += uint64(m.last.rows)
		}
		s.rows = m.last.rows + int(c.number(&m.rows, int64(s.rows-m.last.rows)))
		s.incarnation = m.last.incarnation + uint32(c.number(&m.incarnations, int64(int32(s.incarnation-m.last.incarnation))))
		s.seq = expected + uint64(c.number(&m.seqs, int64(s.seq-expected)))
		s.offset = m.last.offset + sample.Time(c.number(&m.offsets, int64(s.offset-m.last.offset)))
		if s.rows < 1 || s.rows > m.left/int(sensors) {
			return false
		}
		m.last, rows, m.left = *s, rows+s.rows, m.left-s.rows*int(sensors)
	}
	flagged := c.flag(&m.flagged, t.quality != nil)
	if c.mode == reading {
		t.times, t.columns = m.room.ints.zeros(rows), make([][]int64, sensors)
		for i := range t.columns {
			t.columns[i] = m.room.ints.zeros(rows)
			if flagged {
				t.quality = append(t.quality, make([]byte, rows))
			}
		}
	}
	c.times(m, t.times)

	// Sensors with times of their own still share their style.
	values, ch := m.room.newColumns(rows, t.wide), &m.room.ofValues
	if isFirst := m.values.room == nil; !isFirst && m.values.wide == t.wide {
		values.style, values.learnt = m.values.style, m.values.learnt
	} else if c.mode == writing {
		*ch = chooser{}
	}
	if m.values = values; c.mode == writing {
		m.unwritten -= rows * len(t.columns)
		ch.later = m.unwritten
		ch.begin(&m.values, t.columns)
	}
	for i, column := range t.columns {
		ch.index = i
		m.values.code(c, column, ch)
	}
	for _, column := range t.quality {
		var last byte
		for i := range column {
			if !c.flag(&m.sameQuality[min(last, 1)], column[i] == last) {
				last = byte(c.number(&m.qualities, int64(column[i])))
			}
			column[i] = last
		}
	}
	return true
}

// times codes rising times in their largest common unit: as one step if they are even,
// or else as a column of their distances from an even line.
func (c *coder) times(m *tableModels, times []int64) {
	power := 9
	for _, t := range times {
		for ; t%int64(tens[power]) != 0; power-- {
		}
	}
	unit := int64(tens[c.below(uint64(power), 10)])
	start := m.start/unit + c.number(&m.starts, times[0]/unit-m.start/unit)
	step, even := evenStep(times)
	if even = c.flag(&m.even, even); !even && len(times) > 1 {
		step = (times[len(times)-1] - times[0]) / int64(len(times)-1)
	}
	step = m.step/unit + c.number(&m.steps, step/unit-m.step/unit)
	m.start, m.step = start*unit, step*unit
	defer m.room.release(m.room.height())
	off := m.room.ints.zeros(len(times))
	if !even {
		for i, t := range times {
			off[i] = wholeNumbers.stored(bounded64(t/unit-start-int64(i)*step), true)
		}
		if m.offs = m.room.newColumns(len(off), true); c.mode == writing {
			m.room.ofTimes.begin(&m.offs, [][]int64{off})
		}
		m.offs.codeValues(c, off, m.room.ofTimes.chooseForTimes)
	}
	far := !even && c.flag(&m.far, c.mode != reading && slices.ContainsFunc(times, func(t int64) bool {
		return max(t-times[0], times[0]-t) > maxIndex/2 || t < times[0]
	}))
	for i := range times {
		v, _ := valueOf(off[i], true)
		t := start + int64(i)*step + wholeNumbers.index(v)
		if far { // A float64 can't hold the distance.
			t += c.number(&m.jitter, times[i]/unit-t)
		}
		times[i] = t * unit
	}
}

func bounded64(n int64) int64 { return min(max(n, -maxIndex), maxIndex) }
