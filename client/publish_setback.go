package client

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// Farm time goes back when the edges' clocks were ahead, and are put right. No edge then takes a batch that was dated by those,
// and none would until that time came. So what is not acknowledged is dated again, and the source goes on as after a reboot.
// But the edges' clocks may as well have been set back wrongly, so that is done only if the source's own clock agrees with them now.

// dating is how a batch got its farm times. skew is its source's time minus uptime.
type dating struct{ offset, skew sample.Time }

// shiftTo returns how far back a batch must go, to be dated as another.
func (d dating) shiftTo(now dating) sample.Time {
	by := now.offset - d.offset
	if step := now.skew - d.skew; !within(step, batchproto.ClockTolerance) {
		by += step / sample.Millisecond * sample.Millisecond
	}
	if by >= -batchproto.ClockTolerance {
		return 0
	}
	return by
}

// followSetBack comes before each batch is sealed.
func (p *Publisher) followSetBack() {
	c := &p.clock
	c.follow()
	c.aim()
	by := c.target - c.unbroken
	if c.sealed == 0 || by >= -batchproto.MaxAhead {
		return
	}
	if c.target != 0 {
		c.target = c.unbroken
		return
	}
	c.unbroken, c.sealed = c.target, p.link.queue.setBack(dating{c.target, c.skew}, c.sealed+by)
	for _, k := range p.pending.kinds {
		for i := range k.sensors {
			if held := &k.sensors[i].held; held.Time > c.sealed { // It is restated from now on, with its source time.
				held.Offset, held.Time = held.Offset+c.sealed-held.Time, c.sealed
			}
		}
	}
}

// setBack dates again what is not acknowledged, and returns where that ends. With none, the source goes on from a given time.
// What the farm has of later times is no longer kept for it.
func (q *batchQueue) setBack(now dating, goesOn sample.Time) sample.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	first := q.indexAfter(q.acked)
	from, end := goesOn, sample.Time(0)
	for i := range q.batches[first:] {
		b := &q.batches[first+i]
		if b.shift(b.dated.shiftTo(now), end); i == 0 {
			from = b.Span.From
		}
		end = b.Span.To
	}
	kept := min(first, q.indexAfter(from))
	for _, b := range q.batches[kept:first] {
		q.bytes -= len(b.Runs) + batchOverhead
	}
	q.batches = slices.Delete(q.batches, kept, first)
	q.acked, q.safe, q.end, q.era = min(q.acked, from), min(q.safe, from), max(from, end), q.era+1
	offer(q.pushed, struct{}{})
	return q.end
}

// shift moves a batch, but no further than to follow one that ends at some time, if that is not zero.
func (b *queued) shift(by, after sample.Time) {
	first := b.Span.To
	for r := range sample.Runs(b.Runs) {
		first = min(first, r.Start)
	}
	by = max(by, after+1-first)
	runs := make([]byte, 0, len(b.Runs)) // A session may be sending the old ones.
	for r := range sample.Runs(slices.Clone(b.Runs)) {
		shiftRun(r, by)
		runs = r.Append(runs)
	}
	b.Runs, b.dated.offset = runs, b.dated.offset+by
	switch b.Span.To += by; {
	case after != 0 && b.Before == "":
		b.Span.From = after
	case first-b.Span.From > -by/2: // It began before the clocks went wrong.
		b.Span.From = max(after, min(b.Span.From, first+by-1))
	default:
		b.Span.From = max(after, b.Span.From+by)
	}
}

// shiftRun adds to a run's farm times, in place.
func shiftRun(r *sample.Run, by sample.Time) {
	r.Start, r.Offset = r.Start+by, r.Offset+by
	for i := 0; i < len(r.Times); i += 8 {
		binary.LittleEndian.PutUint64(r.Times[i:], uint64(r.Time(i/8)+by))
	}
}
