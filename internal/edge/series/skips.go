package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Skip is where some adjacent sensors have passed over sequence numbers, which declares those samples lost.
type Skip struct {
	First, Count int
	Span         sample.Span // Between the samples on either side.
}

// Numbering follows a group's sequence numbers from one batch to the next. Its zero value has seen none.
type Numbering struct {
	// Batches have come up to through, and those with runs up to numberedThrough. The two differ where a source speaks for a kind that it doesn't send.
	through, numberedThrough sample.Time
	batch                    sample.Span // The one at hand.
	// last has each run's last row at its first sensor, so that a step costs the same however many share it.
	last []numbered
}

type numbered struct {
	sensors     int // Zero where no run begins.
	incarnation uint32
	seq         uint64
	time, step  sample.Time
}

// Follow takes the span of the next batch, and reports whether its runs are the newest. Numbers are not compared across a hole, which is listed anyway.
func (n *Numbering) Follow(span sample.Span) bool {
	if span.To <= n.numberedThrough {
		return false
	}
	if span.From > n.through {
		clear(n.last)
	}
	n.through, n.batch = max(n.through, span.To), span
	return true
}

// Add takes a run of that batch. It appends the skips before it, unless times alone show them.
func (n *Numbering) Add(skips []Skip, r *sample.Run, shape Shape) []Skip {
	if n.batch.From < n.numberedThrough && n.numberedThrough < n.batch.To { // Nor are they where batches overlap.
		clear(n.last)
	}
	n.numberedThrough = n.batch.To
	if end := r.First + r.Sensors; len(n.last) < end {
		n.last = append(n.last, make([]numbered, end-len(n.last))...)
	}
	if n.last[r.First].sensors != r.Sensors {
		n.part(r.First, r.First+r.Sensors)
	}
	next := numbered{r.Sensors, r.Incarnation, r.Seq + uint64(r.Count) - 1, r.End(), r.End() - n.last[r.First].time}
	if r.Count > 1 {
		next.step = r.End() - r.Time(r.Count-2)
	}
	for sensor := r.First; sensor < r.First+r.Sensors; {
		last := n.last[sensor]
		if last.sensors > 0 && last.incarnation == r.Incarnation && r.Seq > last.seq+1 && r.Start > last.time+1 {
			isRegular := !shape.OnChange && r.Start-last.time == last.step*sample.Time(r.Seq-last.seq)
			if !isRegular {
				skips = append(skips, Skip{sensor, last.sensors, sample.Span{From: last.time, To: r.Start - 1}})
			}
		}
		n.last[sensor] = numbered{}
		sensor += max(last.sensors, 1)
	}
	n.last[r.First] = next
	return skips
}

// part gives each sensor its own copy of the rows that some sensors share with any others.
func (n *Numbering) part(from, to int) {
	for first := range to {
		last := n.last[first]
		end := first + last.sensors
		last.sensors = 1
		for sensor := first; end > from && sensor < end; sensor++ {
			n.last[sensor] = last
		}
	}
}

// SkipsAcross returns those that run over either end of a span. Whoever has only the span's samples can't see them.
func SkipsAcross(had []log.Entry, shape Shape, span sample.Span) (across []Skip) {
	var list batches
	for i := range had {
		if e := &had[i]; e.Form == log.Batch && e.Flags&log.Unsent == 0 && e.Kinds.Has(shape.Kind) {
			list = append(list, batchOf(e, shape.Kind))
		}
	}
	var numbering Numbering
	var skips []Skip
	for _, b := range list.settled() {
		if numbering.Follow(b.span) {
			for r := range sample.Runs(b.runs) {
				skips = numbering.Add(skips, r, shape)
			}
		}
	}
	for _, skip := range skips {
		if !skip.Span.Clip(span).Empty() && (skip.Span.From <= span.From || skip.Span.To >= span.To) {
			across = append(across, skip)
		}
	}
	return across
}
