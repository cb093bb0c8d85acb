package uplink

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// wire plays holders and a link that serves by class and rank, for groups that are declared at 1,000 samples a second.
type wire struct {
	bits   float64
	bytes  func(sample.Group, sample.Span) int // What the samples of a span take.
	queue  []*pull                             // With the bytes that each has left.
	sent   map[sample.Group]sample.Spans
	landed map[[2]int]sample.Time // When the last piece of each rule's kinds had crossed.
	most   int                    // The largest piece.
}

func (w *wire) queued(class satlink.Class, rank int64) (bytes int) {
	for _, p := range w.queue {
		if p.class < class || p.class == class && p.rank <= rank {
			bytes += p.bytes
		}
	}
	return bytes
}

func groupsOf(p *plan.Part) (groups []sample.Group) {
	for _, turbine := range p.Turbines {
		for _, kind := range p.Kinds {
			groups = append(groups, sample.Group{Turbine: turbine, Kind: kind})
		}
	}
	return groups
}

// play gives the scheduler each cut at the time of its alert.
func (w *wire) play(length sample.Time, cuts ...*cut.Cut) {
	const step = second / 4
	w.sent, w.landed = map[sample.Group]sample.Spans{}, map[[2]int]sample.Time{}
	s, known := newScheduler(nil, func(sample.Group) float64 { return 1000 }), 0
	data := make([]byte, 128<<20)
	for now := t0; now < t0+length; now += step {
		for ; known < len(cuts) && cuts[known].Wants[0].Span.To-plan.After <= now; known++ {
			s.setCuts(now, cuts[:known+1], groupsOf)
		}
		s.setLink(now, w.bits)
		pulls, _ := s.next(now, int(w.bits/8)+32<<10, w.queued)
		for _, p := range pulls {
			piece := &records.Piece{Group: p.group, Span: p.span, Data: data[:w.bytes(p.group, p.span)]}
			if s.measure(p, piece, now); !s.splitLarge(p, piece, now) {
				s.pulled(p, piece, 0, now)
				p.bytes, w.most = len(piece.Data), max(w.most, len(piece.Data))
				w.queue = append(w.queue, p)
			}
		}
		w.carry(int(w.bits/8*step.Seconds()), now)
	}
}

func (w *wire) carry(room int, now sample.Time) {
	for room > 0 && len(w.queue) > 0 {
		first := 0
		for i, p := range w.queue {
			if best := w.queue[first]; p.class < best.class || p.class == best.class && p.rank < best.rank {
				first = i
			}
		}
		p := w.queue[first]
		if room, p.bytes = room-p.bytes, p.bytes-room; p.bytes <= 0 {
			w.queue = append(w.queue[:first], w.queue[first+1:]...)
			w.sent[p.group], w.landed[[2]int{p.job.Rule, int(p.group.Kind)}] = w.sent[p.group].Add(p.span), now-t0
		}
	}
}

func steadily(bytesASecond float64) func(sample.Group, sample.Span) int {
	return func(_ sample.Group, span sample.Span) int { return int(bytesASecond * span.Len().Seconds()) }
}

func TestPiecesAreShortWhateverTheCatalogueSays(t *testing.T) {
	burst := sample.Span{From: t0 - 2*second, To: t0}
	for name, bytes := range map[string]func(sample.Group, sample.Span) int{
		"steady":  steadily(30_000),
		"a burst": func(_ sample.Group, span sample.Span) int { return int(900_000 * span.Clip(burst).Len().Seconds()) },
	} {
		for _, bits := range []float64{32e3, 128e3, 4e6} {
			t.Run(fmt.Sprint(name, " at ", bits), func(t *testing.T) {
				w, c := &wire{bits: bits, bytes: bytes}, cutOf("a", 1, 0, 1)
				w.play(10*sample.Minute, c)
				if got := w.sent[sample.Group{Turbine: 1}]; !got.Covers(c.Wants[0].Span) || w.most > min(int(10*bits/8), 1<<20) {
					t.Errorf("%v has crossed, in pieces of up to %d bytes", got, w.most)
				}
			})
		}
	}
}

func TestDearCausesOfAStormCrossByItsDeadline(t *testing.T) {
	// The causes take two minutes of the link, at 6.5 bytes a sample. An earlier storm's related streams would fill it.
	earlier := picture(1, 40, -5*second)
	earlier.Wants = earlier.Wants[1:]
	w := &wire{bits: 1e6, bytes: steadily(6500)}
	storm := picture(2, 40, 0)
	w.play(10*sample.Minute, earlier, storm)
	for _, g := range groupsOf(&storm.Wants[0].Part) {
		if took := w.landed[[2]int{2, causeKind}]; took > 290*second || !w.sent[g].Covers(storm.Wants[0].Span) {
			t.Fatalf("the causes took %.0f s, and of %v there is %v", took.Seconds(), g, w.sent[g])
		}
	}
}

func TestTheEndsOfRelatedStreamsStarveNoCause(t *testing.T) {
	var cuts []*cut.Cut
	for i := range 200 {
		cuts = append(cuts, picture(1+i, 1, sample.Time(i)*2*second))
	}
	w := &wire{bits: 160e3, bytes: func(g sample.Group, span sample.Span) int {
		if g.Kind == causeKind {
			return steadily(30)(g, span)
		}
		return steadily(1000)(g, span)
	}}
	w.play(8*sample.Minute, cuts...)
	for i, c := range cuts {
		g, took := groupsOf(&c.Wants[0].Part)[0], w.landed[[2]int{1 + i, causeKind}]-sample.Time(i)*2*second
		if !w.sent[g].Covers(c.Wants[0].Span) || took > sample.Minute {
			t.Fatalf("alert %d has %v of its cause, after %.0f s", i, w.sent[g], took.Seconds())
		}
	}
}
