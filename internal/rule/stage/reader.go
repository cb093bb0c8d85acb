package stage

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// reader turns queued runs into a stream of raw sensors.
type reader struct {
	stream
	inlets []*inlet
	heard  sample.Time // The time of the latest row.
	row    []float64
	summer *rolling // The sink, if it can sum whole runs of good float32 values.

	// onlyHears says that its values mean nothing.
	onlyHears bool
	// inOrder makes rows reach the sink in rising time across all columns.
	inOrder bool
	due     []dueRow
}

// inlet queues the runs of some adjacent sensors of one group.
type inlet struct {
	group        sample.Group
	first, count int // Sensors.
	column       int // Of the first.

	// queue[head:] is waves, but for its last few that are mixed. A wave is runs of different sensors, none of which starts before
	// a run of an earlier wave. One sensor's runs never overlap, so that order suits every sensor, however they were put into runs.
	queue []queued
	head  int
	mixed int
	// The last wave has sensors before waveEnd. No run starts after newest, or ends after queuedThrough.
	waveEnd               int
	newest, queuedThrough sample.Time

	// frames follow all runs, by rising time. cells has, by sensor, the first one's next that is to be read, once any has been.
	frames []queuedFrame
	cells  []int

	skipped, lost sample.Spans
}

type queued struct {
	sample.Run
	next int         // The first row not yet read.
	last sample.Time // That of its last row.
	due  sample.Time // Its wave's. No run of that starts sooner, and none of an earlier one later.
}

// rowsThrough counts the rows at or before t. Few are ever due, so it looks on from next.
func (q *queued) rowsThrough(t sample.Time) int {
	if q.last <= t {
		return q.Count
	}
	end := q.next
	for q.Time(end) <= t {
		end++
	}
	return end
}

type dueRow struct {
	t     sample.Time
	inlet *inlet
	run   *sample.Run
	row   int
}

// newReader reads some of the sensors that a list selects.
func (l *layout) newReader(keys []plan.Key, list []plan.Sensors) *reader {
	r := &reader{heard: never}
	r.stream = stream{keys: keys, value: filled(len(keys), unknown), at: filled(len(keys), never)}
	selected := map[sample.KindID]*plan.Sensors{}
	for i := range list {
		selected[list[i].Kind] = &list[i]
	}
	var in *inlet
	for column, key := range keys {
		r.stale = append(r.stale, selected[key.Kind].StaleOn(l.cat, l.farm.Turbine(key.Turbine)))
		group := sample.Group{Turbine: key.Turbine, Kind: key.Kind}
		if in == nil || in.group != group || in.first+in.count != key.Sensor-1 {
			in = &inlet{group: group, first: key.Sensor - 1, column: column}
			r.inlets = append(r.inlets, in)
		}
		if in.count++; in.count > len(r.row) {
			r.row = append(r.row, 0)
		}
	}
	return r
}

// feed queues the rows of a run that are after now and not skipped.
func (in *inlet) feed(r *sample.Run, now sample.Time) {
	if r.Count == 0 || r.First >= in.first+in.count || r.First+r.Sensors <= in.first {
		return
	}
	if in.expandFrames(now); r.Start > now && len(in.skipped) == 0 {
		in.push(r)
		return
	}
	for _, span := range in.skipped.Holes(sample.Span{From: max(now, r.Start-1), To: r.End()}) {
		if part := r.Clip(span); part.Count > 0 {
			in.push(&part)
		}
	}
}

func (in *inlet) push(r *sample.Run) {
	n, due := len(in.queue), in.newest
	switch {
	case n == in.head:
		due, in.newest, in.queuedThrough = never, never, never
	case r.First >= in.waveEnd:
		due = in.queue[n-1].due
	}
	if in.mixed > 0 || r.Start < due {
		in.mixed++
	}
	in.waveEnd, in.newest, in.queuedThrough = r.First+r.Sensors, max(in.newest, r.Start), max(in.queuedThrough, r.End())
	if n == cap(in.queue) && in.head > n/2 {
		in.queue, in.head = slices.Delete(in.queue, 0, in.head), 0
	}
	in.queue = slices.Grow(in.queue, 1)[:len(in.queue)+1] // Appending would copy the run twice.
	q := &in.queue[len(in.queue)-1]
	q.Run, q.next, q.last, q.due = *r, 0, r.End(), due
}

// skip drops the input in a span, whether it is queued already or comes later.
func (in *inlet) skip(span sample.Span, lost bool, now sample.Time) {
	in.expandFrames(now)
	in.skipped = in.skipped.Add(span).Clip(sample.Span{From: now, To: sample.Forever})
	if lost {
		in.lose(span, now)
	}
	waiting := in.queue[in.head:]
	in.queue, in.head = nil, 0
	for i := range waiting {
		in.feed(&waiting[i].Run, now)
	}
}

// lose notes a span in which silence proves nothing.
func (in *inlet) lose(span sample.Span, now sample.Time) {
	in.lost = in.lost.Add(span).Clip(sample.Span{From: floorTo(now, plan.Tick) - plan.Tick, To: sample.Forever})
}

// prepare must be called between feeding and draining.
func (r *reader) prepare(now sample.Time) {
	for _, in := range r.inlets {
		if r.inOrder {
			in.expandFrames(now)
		}
		if in.mixed > 0 {
			in.sortIn()
		}
		for len(in.skipped) > 0 && in.skipped[0].To <= now {
			in.skipped = in.skipped[1:]
		}
	}
}

// sortIn leaves alone all that lies before the mixed runs. An input that is ahead of its task's others may have thousands waiting.
func (in *inlet) sortIn() {
	byStart := func(a, b queued) int { return cmp.Compare(a.Start, b.Start) }
	waiting := in.queue[in.head:]
	sorted := max(0, len(waiting)-in.mixed)
	if in.mixed = 0; sorted == len(waiting) {
		return
	}
	first := slices.MinFunc(waiting[sorted:], byStart).Start
	from := sort.Search(sorted, func(i int) bool { return waiting[i].due > first })
	for last := max(0, from-1); from > 0 && waiting[from-1].due == waiting[last].due; {
		from--
	}
	slices.SortFunc(waiting[from:], byStart)
	for i := from; i < len(waiting); i++ {
		waiting[i].due = waiting[i].Start
	}
	in.waveEnd = math.MaxInt
}

// shrink gives back the room that a backlog took. If each sensor has its own runs, that is many times its samples' bytes.
func (r *reader) shrink() {
	const usualRoom = 8192
	for _, in := range r.inlets {
		if waiting := in.queue[in.head:]; cap(in.queue) > max(usualRoom, 4*len(waiting)) {
			in.queue, in.head = append([]queued(nil), waiting...), 0
			r.due = nil // It points into the queue.
		}
	}
}

// nextRow returns the time of the earliest queued row.
func (r *reader) nextRow() sample.Time {
	next := sample.Forever
	for _, in := range r.inlets {
		if len(in.frames) > 0 {
			next = min(next, in.frames[0].span.From+1)
		}
		for i := in.head; i < len(in.queue) && in.queue[i].due < next; i++ {
			next = min(next, in.queue[i].Time(in.queue[i].next))
		}
	}
	return next
}

// drain reads every row up to a time.
func (r *reader) drain(to sample.Time) {
	if r.inOrder {
		r.drainInOrder(to)
		return
	}
	for _, in := range r.inlets {
		hasEnded := false
		for i := in.head; i < len(in.queue) && in.queue[i].due <= to; i++ {
			q := &in.queue[i]
			switch end := q.rowsThrough(to); {
			case end == q.next:
			case q.Sensors == 1 && q.Quality == nil && (r.summer == nil || q.Wide):
				r.readAlone(in.column+q.First-in.first, &q.Run, q.next, end)
				q.next = end
			default:
				r.read(in, &q.Run, q.next, end)
				q.next = end
			}
			hasEnded = hasEnded || q.next == q.Count
		}
		if hasEnded {
			in.dropRead(to)
		}
		if len(in.frames) > 0 {
			r.drainFrames(in, to)
		}
	}
}

func (r *reader) drainInOrder(to sample.Time) {
	r.due = r.due[:0]
	for _, in := range r.inlets {
		for i := in.head; i < len(in.queue) && in.queue[i].due <= to; i++ {
			q := &in.queue[i]
			for end := q.rowsThrough(to); q.next < end; q.next++ {
				r.due = append(r.due, dueRow{q.Time(q.next), in, &q.Run, q.next})
			}
		}
	}
	slices.SortFunc(r.due, func(a, b dueRow) int { return cmp.Compare(a.t, b.t) })
	for _, d := range r.due {
		r.read(d.inlet, d.run, d.row, d.row+1)
	}
	for _, in := range r.inlets {
		in.dropRead(to)
	}
}

// dropRead removes the runs that have no rows left. All of them are due by to.
func (in *inlet) dropRead(to sample.Time) {
	end := in.head
	for end < len(in.queue) && in.queue[end].due <= to {
		end++
	}
	head := end
	for i := end - 1; i >= in.head; i-- {
		if q := &in.queue[i]; q.next < q.Count {
			if head--; head != i {
				in.queue[head] = *q
			}
		}
	}
	clear(in.queue[in.head:head])
	if in.head = head; head == len(in.queue) {
		in.queue, in.head = in.queue[:0], 0
	}
}

// read passes rows lo up to hi of a run to the sink.
func (r *reader) read(in *inlet, run *sample.Run, lo, hi int) {
	first := max(in.first, run.First)
	values := r.row[:min(in.first+in.count, run.First+run.Sensors)-first]
	column := in.column + first - in.first
	sink := r.sink
	if r.summer != nil && !run.Wide && run.Quality == nil {
		r.summer.sumRows(run, lo, hi, first-run.First, column, len(values))
		sink = nil
	}
	if sink == nil {
		lo = hi - 1 // Only the latest values are left to note.
	}
	var t sample.Time
	for row := lo; row < hi; row++ {
		t = run.Time(row)
		cell := row*run.Sensors + first - run.First
		decode(values, run, cell)
		switch {
		case run.Quality != nil:
			r.addFlagged(t, column, values, run.Quality[cell:])
		case sink != nil:
			sink.add(t, column, values, false)
		}
	}
	copy(r.value[column:], values)
	at := r.at[column:][:len(values)]
	for i := range at {
		at[i] = t
	}
	r.heard = max(r.heard, t)
}

// readAlone is read for one sensor's run with no flags. Where sensors have their own times, each tick has a row or a few of each.
func (r *reader) readAlone(column int, run *sample.Run, lo, hi int) {
	for row := lo; r.sink != nil && row < hi; row++ {
		r.row[0] = valueAt(run.Values, row, run.Wide)
		r.sink.add(run.Time(row), column, r.row[:1], false)
	}
	if !r.onlyHears {
		r.value[column] = valueAt(run.Values, hi-1, run.Wide)
	}
	t := run.Time(hi - 1)
	r.at[column], r.heard = t, max(r.heard, t)
}

// valueAt is decode for one cell.
func valueAt(values []byte, cell int, wide bool) float64 {
	if wide {
		return finite(math.Float64frombits(binary.LittleEndian.Uint64(values[8*cell:])))
	}
	return finite(float64(math.Float32frombits(binary.LittleEndian.Uint32(values[4*cell:]))))
}

func (r *reader) addFlagged(t sample.Time, column int, values []float64, quality []byte) {
	for i := range values {
		flags := sample.Quality(quality[i])
		if flags&(sample.Bad|sample.Uncertain) != 0 {
			values[i] = unknown
		}
		if r.sink != nil {
			r.sink.add(t, column+i, values[i:i+1], flags&sample.Restated != 0)
		}
	}
}

// decode fills values from a run's table, starting at a cell.
func decode(values []float64, run *sample.Run, cell int) {
	if run.Wide {
		data := run.Values[8*cell:]
		for i := range values {
			values[i] = finite(math.Float64frombits(binary.LittleEndian.Uint64(data[8*i : 8*i+8])))
		}
		return
	}
	const exponent = 0x7f800000
	data := run.Values[4*cell:]
	for i := range values {
		bits := binary.LittleEndian.Uint32(data[4*i : 4*i+4])
		if values[i] = float64(math.Float32frombits(bits)); bits&exponent == exponent {
			values[i] = unknown
		}
	}
}
