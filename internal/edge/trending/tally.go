package trending

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

// tally sums one group's samples of one period, from its start on. One goroutine works on it.
type tally struct {
	rowID
	shape   series.Shape
	scale   trend.Scale
	through sample.Time
	// byMinute has the sums of each sensor, and sums is those of the minute at hand. The spoilt ones may lack entries of this edge's own log.
	byMinute [minutesAPeriod][]trend.Sum
	sums     []trend.Sum
	spoilt   minutes
	// logs and log are the same for the event log (events.go), if hold is set.
	logs [minutesAPeriod]events.Log
	log  *events.Log
	hold sample.Time
	// mayShrink says that samples have been moved away, or values called into doubt. Otherwise a count that
	// has fallen shows that the logs no longer have all that they had.
	mayShrink bool
	// mayLack says that it has not read all the logs that may have some of its samples. It can give a first row, and replace none.
	mayLack bool
	// elders is the kind's earlier ids. A sample that is kept under one of those too counts only there.
	// Up to sharedThrough, that copy may be in another edge's log.
	elders        []elder
	sharedThrough sample.Time
	// ceded is the time in which its sensors had an id that reports on change, which counts that.
	ceded sample.Spans
	// rest is set while a stored row is being summed again.
	rest *rest
}

func newTally(table *route.Table, id rowID) *tally {
	t := &tally{rowID: id, shape: table.Shape(id.group(id.kind)), scale: trend.ScaleOf(&table.Catalog.Kinds[id.kind]), through: id.period.Span().From}
	t.hold = holdOf(table, t.shape)
	t.findElders(table)
	t.cede(table)
	return t
}

// hasPassed reports whether it has summed any time after t.
func (t *tally) hasPassed(at sample.Time) bool { return t.through > max(at, t.period.Span().From) }

func (t *tally) isDone() bool { return t.through == t.period.Span().To }

// turnToMinute has sums be those of the minute that it has come to.
func (t *tally) turnToMinute() {
	minute := minuteOf(t.period, t.through+1)
	if t.byMinute[minute] == nil {
		t.byMinute[minute] = make([]trend.Sum, t.shape.Sensors)
		if t.hold != 0 {
			t.logs[minute] = events.NewLog(t.hold, t.shape.Sensors)
		}
	}
	t.sums, t.log = t.byMinute[minute], &t.logs[minute]
}

func (t *tally) row() trend.Row {
	row := trend.Row{Group: t.group(t.kind), Period: t.period, Scale: t.scale, Stats: make([]trend.Stat, t.shape.Sensors)}
	for i := range row.Stats {
		var all trend.Sum
		for _, sums := range t.byMinute {
			if sums != nil {
				all.Merge(t.scale, &sums[i])
			}
		}
		row.Stats[i] = all.Stat(t.scale)
	}
	return row
}

func (t *tally) add(sensor int, at sample.Time, v float64, q sample.Quality) {
	if t.hold != 0 {
		t.log.Note(sensor, at, v, sightOf(v, q))
	}
	switch {
	case !trend.IsGood(v, q) || q&sample.Restated != 0:
	case t.scale == trend.Line:
		t.sums[sensor].AddOnLine(v)
	default:
		t.sums[sensor].Add(t.scale, v, 1)
	}
}

func (t *tally) addRun(r *sample.Run) {
	sensors := min(r.Sensors, len(t.sums)-r.First) // The catalogue may have dropped some.
	if sensors <= 0 {
		return
	}
	if t.scale != trend.Line || r.Wide || r.Quality != nil || t.hold != 0 {
		for row := range r.Count {
			at := r.Time(row)
			for column := range sensors {
				t.add(r.First+column, at, r.Value(row, column), r.QualityAt(row, column))
			}
		}
		return
	}
	trend.AddRows(t.sums[r.First:][:sensors], r.Values, r.Sensors)
}

// addHeld sums a report-on-change group's whole period, from a stretch that begins plan.Stale before it.
// Each value weighs by how long it was known to stand within some spans.
func (t *tally) addHeld(stretch *series.Stretch, within sample.Spans) {
	t.turnToMinute()
	t.noteHeld(stretch, within)
	within = within.Clip(sample.Span{From: t.period.Start(), To: t.period.End()})
	last := make([]sample.Point, len(t.sums))
	end := func(sensor int, at sample.Time) {
		p := last[sensor]
		if held := within.Clip(sample.Span{From: p.Time, To: min(at, p.Time+plan.Stale)}); len(held) > 0 && p.Time != 0 && trend.IsGood(p.Value, p.Quality) {
			t.sums[sensor].Add(t.scale, p.Value, held.Len().Seconds())
		}
	}
	for r := range sample.Runs(stretch.Runs) {
		for row := range r.Count {
			for column := range min(r.Sensors, len(t.sums)-r.First) {
				end(r.First+column, r.Time(row))
				last[r.First+column] = sample.Point{Time: r.Time(row), Value: r.Value(row, column), Quality: r.QualityAt(row, column)}
			}
		}
	}
	for sensor := range last {
		end(sensor, sample.Forever)
	}
	t.through = t.period.Span().To
}

// pass adds one span to a periodic tally. Most entries follow each other, so that each sample counts as it stands.
// Any sign of a resend, a moved sample or a clock that went back leaves the span to series.Read.
type pass struct {
	*tally
	span    sample.Span
	before  []trend.Sum
	logged  events.Log
	tangled bool
	latest  []sample.Time // The time of each sensor's last sample.
}

// query asks for the entries that advance needs.
func query(tallies []*tally, through sample.Time) log.Query {
	kinds := make([]sample.KindID, len(tallies))
	for i, t := range tallies {
		kinds[i] = t.kind
		for _, old := range t.elders {
			kinds = append(kinds, old.shape.Kind)
		}
	}
	return log.Query{Turbine: tallies[0].turbine, Kinds: sample.KindsOf(kinds...), Span: sample.Span{From: tallies[0].through - series.NudgeRoom, To: through}}
}

// advance takes periodic tallies of one turbine, by rising kind, that have all come equally far, no further than their minute's end.
// It sorts the entries, which may have repeats.
func advance(tallies []*tally, through sample.Time, entries []log.Entry) {
	slices.SortFunc(entries, func(a, b log.Entry) int {
		return cmp.Or(cmp.Compare(a.Span.To, b.Span.To), cmp.Compare(a.ID.Taker, b.ID.Taker), cmp.Compare(a.ID.Number, b.ID.Number))
	})
	passes := make([]pass, tallies[len(tallies)-1].kind+1)
	for _, t := range tallies {
		t.turnToMinute()
		passes[t.kind] = pass{tally: t, span: sample.Span{From: t.through, To: through}, before: slices.Clone(t.sums), logged: t.log.Clone()}
		passes[t.kind].tangled = t.ceded != nil || t.elders != nil && slices.ContainsFunc(entries, t.isOfElder)
	}
	var taken sample.Kinds // Of the entry at hand, from earlier copies of it.
	for i := range entries {
		e := &entries[i]
		if i > 0 && e.ID == entries[i-1].ID && e.ID != (log.ID{}) {
			taken = taken.Or(entries[i-1].Kinds)
		} else {
			taken = ""
		}
		for kind, section := range e.Sections() {
			if int(kind) < len(passes) && passes[kind].tally != nil && !passes[kind].tangled && !taken.Has(kind) {
				passes[kind].take(e, section)
			}
		}
	}
	for _, t := range tallies {
		if p := &passes[t.kind]; p.tangled {
			copy(t.sums, p.before)
			*t.log = p.logged
			t.addOwn(entries, entries, p.span)
			t.mayShrink = t.mayShrink || slices.ContainsFunc(entries, t.isVoid)
		}
		t.through = through
	}
}

func (t *tally) isVoid(e log.Entry) bool { return e.Flags&log.Void != 0 && e.Kinds.Has(t.kind) }

func (p *pass) take(e *log.Entry, section []byte) {
	switch {
	case e.Flags&^log.Recalled != 0:
		p.tangled = true
	case e.Form == log.Batch:
		p.takeRun(section)
	case e.Form == log.Field:
		p.takeReadings(log.SectionBody(section))
	default:
		p.tangled = true
	}
}

// follows reports whether samples from one time to another come after all that a sensor has had.
func (p *pass) follows(sensor int, first, last sample.Time) bool {
	if p.latest == nil {
		p.latest = make([]sample.Time, len(p.sums))
	}
	p.tangled = p.tangled || first <= p.latest[sensor]
	p.latest[sensor] = last
	return !p.tangled
}

func (p *pass) takeRun(section []byte) {
	var r sample.Run
	_, _ = r.Parse(section) // It was checked on its way in.
	first, last := r.Time(0), r.End()
	for sensor := r.First; sensor < min(r.First+r.Sensors, len(p.sums)); sensor++ {
		if !p.follows(sensor, first, last) {
			return
		}
	}
	if !p.span.Has(first) || !p.span.Has(last) {
		r = r.Clip(p.span)
	}
	p.addRun(&r)
}

func (p *pass) takeReadings(body []byte) {
	for r := range series.Readings(body) {
		if !r.IsSample() || int(r.Sensor) >= len(p.sums) || p.shape.Rewired.Outdate(&r) {
			continue
		}
		// Samples with no time of their own are resends if they share a source time, whatever their offsets.
		p.tangled = !r.HasTime() && r.Offset != 0
		if !p.follows(int(r.Sensor), r.Farm(), r.Farm()) {
			return
		}
		if p.span.Has(r.Farm()) {
			p.add(int(r.Sensor), r.Farm(), r.Value, r.Quality)
		}
	}
}
