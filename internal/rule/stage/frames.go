package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// An inlet queues frames whole, since a run for each sensor costs many times its few samples.
// Those follow all its runs, so that each sensor's samples stay in order.

// queuedFrame's span has all its samples. The spans of an inlet's don't overlap.
type queuedFrame struct {
	encoded []byte
	span    sample.Span
}

// FeedAll is Feed for the samples in a span of some encoded runs, which may have frames among them.
func (t *Task) FeedAll(turbine int, runs []byte, span sample.Span) {
	t.feedAll(turbine, runs, span, false)
}

// HearAll is to Hear as FeedAll is to Feed.
func (t *Task) HearAll(turbine int, runs []byte, span sample.Span) {
	t.feedAll(turbine, runs, span, true)
}

func (t *Task) feedAll(turbine int, runs []byte, span sample.Span, isHeard bool) {
	var frame sample.Frame
	var run sample.Run
	var inlets []*inlet
	found := -1
	find := func(kind sample.KindID) {
		switch g := (sample.Group{Turbine: turbine, Kind: kind}); {
		case int(kind) == found:
		case isHeard:
			inlets = t.ears(g)
		default:
			inlets = t.inlets[idOf(g)]
		}
		found = int(kind)
	}
	for len(runs) > 0 {
		n, isFrame := frame.Parse(runs)
		if isFrame {
			q := queuedFrame{runs[:n], spanOf(&frame)}
			find(frame.Kind)
			for _, in := range inlets {
				in.feedFrame(q, span, t.now)
			}
			runs = runs[n:]
			continue
		}
		n, err := run.Parse(runs)
		if err != nil {
			panic(err)
		}
		if runs = runs[n:]; run.Start <= span.From || run.End() > span.To {
			run = run.Clip(span)
		}
		find(run.Kind)
		for _, in := range inlets {
			if !isHeard || t.detector.silence.counts(in, &run) {
				in.feed(&run, t.now)
			}
		}
	}
}

func spanOf(frame *sample.Frame) sample.Span {
	span := sample.Span{From: sample.Forever, To: never}
	for sensor := range frame.Sensors {
		if lo, hi := frame.Cells(sensor); lo < hi {
			span.From, span.To = min(span.From, frame.Time(lo)-1), max(span.To, frame.Time(hi-1))
		}
	}
	return span
}

func (in *inlet) feedFrame(q queuedFrame, wanted sample.Span, now sample.Time) {
	after := max(now, wanted.From)
	if n := len(in.frames); n > 0 {
		after = max(after, in.frames[n-1].span.To)
	} else if len(in.queue) > 0 {
		after = max(after, in.queuedThrough)
	}
	switch {
	case q.span.Empty() || q.span.To <= wanted.From || q.span.From >= wanted.To:
	case q.span.From >= after && q.span.To <= wanted.To && len(in.skipped) == 0:
		in.frames = append(in.frames, q)
	default:
		in.feedRuns(q.encoded, wanted, now)
	}
}

func (in *inlet) feedRuns(encoded []byte, wanted sample.Span, now sample.Time) {
	for run := range sample.Runs(encoded) {
		*run = run.Clip(wanted)
		in.feed(run, now)
	}
}

// expandFrames queues what is left of them as runs.
func (in *inlet) expandFrames(now sample.Time) {
	frames := in.frames
	if len(frames) == 0 {
		return
	}
	in.frames, in.cells = nil, in.cells[:0]
	for _, q := range frames {
		in.feedRuns(q.encoded, q.span, now)
	}
}

// drainFrames reads their samples up to a time.
func (r *reader) drainFrames(in *inlet, to sample.Time) {
	done := 0
	for ; done < len(in.frames) && in.frames[done].span.From < to; done++ {
		q := &in.frames[done]
		if q.span.From = r.readFrame(in, q.encoded, to) - 1; q.span.From < q.span.To {
			break
		}
		in.cells = in.cells[:0]
	}
	if done == len(in.frames) {
		in.frames = slices.Delete(in.frames, 0, done)
	} else {
		clear(in.frames[:done])
		in.frames = in.frames[done:]
	}
}

// readFrame returns the time of the next sample that is left, or sample.Forever.
func (r *reader) readFrame(in *inlet, encoded []byte, to sample.Time) (next sample.Time) {
	var frame sample.Frame
	frame.Parse(encoded)
	for sensor := in.first + len(in.cells); sensor < min(in.first+in.count, frame.Sensors); sensor++ {
		first, _ := frame.Cells(sensor)
		in.cells = append(in.cells, first)
	}
	value := r.row[:1]
	next = sample.Forever
	for i, cell := range in.cells {
		column := in.column + i
		for _, end := frame.Cells(in.first + i); cell < end; cell++ {
			t := frame.Time(cell)
			if t > to {
				next = min(next, t)
				break
			}
			if r.sink != nil {
				value[0] = valueAt(frame.Values, cell, frame.Wide)
				r.sink.add(t, column, value, false)
				r.value[column] = value[0]
			}
			r.at[column] = t
		}
		if r.sink == nil && cell > in.cells[i] && !r.onlyHears {
			r.value[column] = valueAt(frame.Values, cell-1, frame.Wide)
		}
		in.cells[i], r.heard = cell, max(r.heard, r.at[column])
	}
	return next
}
