package dating

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	ms, second = sample.Millisecond, sample.Second
	period     = 100 * ms
	epoch      = 1000 * sample.Hour
)

// step is a clock's error from some true time on.
type step struct{ at, ahead sample.Time }

// gateway sends one sensor at 10 Hz for 280 s. Each sample says its true time.
type gateway struct {
	steps   []step
	gaps    sample.Spans
	outage  sample.Span
	every   sample.Time
	order   string
	samples []Sample
}

func oneOf[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

func between(r *rand.Rand, least, most int) sample.Time {
	return sample.Time(least + r.IntN(most-least+1))
}

func drawGateway(seed uint64) *gateway {
	r := rand.New(rand.NewPCG(seed, 0))
	drawError := func() sample.Time {
		return oneOf(r, 0, 0, 0, between(r, 3000, 20000)*ms, 8*second, sample.Hour, -between(r, 3000, 40000)*ms, -sample.Hour)
	}
	g := &gateway{steps: []step{{0, drawError()}}, every: oneOf(r, 500*ms, second, 5*second), order: oneOf(r, "oldest", "oldest", "newest", "any")}
	if r.Float64() < 0.6 {
		g.outage.From = between(r, 40, 100) * second
		g.outage.To = g.outage.From + between(r, 8, 80)*second
	}
	for _, n := range slices.Sorted(slices.Values(r.Perm(26)[:oneOf(r, 0, 1, 1, 2)])) {
		at := sample.Time(40+5*n)*second + 450*ms
		g.steps = append(g.steps, step{at, drawError()})
		g.gaps = g.gaps.Add(sample.Span{From: at, To: at + oneOf(r, 0, 0, 300*ms, 5*second, 30*second)})
	}
	if r.Float64() < 0.3 {
		at := between(r, 40, 170) * second
		g.gaps = g.gaps.Add(sample.Span{From: at, To: at + 5*second})
	}
	g.send(r, g.messages(r))
	return g
}

// messages returns them in the order of sending. Each sample's arrival is the earliest that it can have.
func (g *gateway) messages(r *rand.Rand) [][]Sample {
	most, jitter := oneOf(r, 1000, 14), oneOf(r, 0, 20)
	var before, backlog, after [][]Sample
	for end := g.every; end <= 280*second; end += g.every {
		list, due := &before, end
		if g.outage.Has(end) {
			list, due = &backlog, g.outage.To
		} else if end > g.outage.To {
			list = &after
		}
		var flush []Sample
		for t := end - g.every + period; t <= end; t += period {
			taken := t - between(r, 0, jitter)*ms
			if !g.gaps.Meets(sample.Span{From: taken - 1, To: taken}) {
				flush = append(flush, Sample{Stamp: epoch + taken + g.aheadAt(taken), Arrived: due + 10*ms, Says: uint64(taken)})
			}
		}
		*list = slices.AppendSeq(*list, slices.Chunk(flush, most))
	}
	switch g.order {
	case "newest":
		slices.Reverse(backlog)
	case "any":
		r.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
	}
	return slices.Concat(before, backlog, after)
}

func (g *gateway) aheadAt(t sample.Time) (ahead sample.Time) {
	for _, s := range g.steps {
		if s.at <= t {
			ahead = s.ahead
		}
	}
	return ahead
}

// send drains a backlog at 3 or 50 times its pace, and sends one message in a hundred again.
func (g *gateway) send(r *rand.Rand, messages [][]Sample) {
	speed := oneOf[sample.Time](r, 3, 50)
	var now sample.Time
	for _, m := range messages {
		if due := m[0].Arrived; now > due+second || g.outage.Has(sample.Time(m[len(m)-1].Says)) && due <= g.outage.To+10*ms {
			now += sample.Time(len(m)) * period / speed
		}
		now = max(now+2*ms, m[0].Arrived)
		g.samples = append(g.samples, arriving(m, now)...)
		if r.Float64() < 0.01 {
			now += second
			g.samples = append(g.samples, arriving(m, now)...)
		}
	}
}

func arriving(message []Sample, at sample.Time) []Sample {
	message = slices.Clone(message)
	for i := range message {
		message[i].Arrived = epoch + at
	}
	return message
}

func (g *gateway) kind() string {
	var fast, slow, nearOutage bool
	for i, s := range g.steps {
		fast, slow = fast || s.ahead > 0, slow || s.ahead < 0
		nearOutage = nearOutage || i > 0 && s.ahead != g.steps[i-1].ahead && s.at > g.outage.From-30*second && s.at <= g.outage.To
	}
	switch {
	case slow:
		return "slow at some time"
	case !fast:
		return "right"
	case nearOutage:
		return "fast, stepping in or just before an outage"
	}
	return "fast"
}

// misdated returns the samples that are over 2.5 s from their true times.
func misdated(samples []Sample) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return distance(s.farm(), epoch+sample.Time(s.Says)) <= 2500*ms })
}

// vouchedFor returns the samples that a record may call as_sent or estimated: those that came on time, and what leads up to them.
func vouchedFor(samples []Sample) (list []Sample) {
	var next *Sample
	sorted := slices.SortedStableFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.farm(), b.farm()) })
	for i, s := range slices.Backward(sorted) {
		leadsOn := next != nil && next.Offset == s.Offset && next.Arrived >= s.Arrived-Tolerance && next.Stamp-s.Stamp <= period+Tolerance && !endsInTwoRuns(sorted[:i+1])
		if next = nil; !s.Unverified && (leadsOn || OnTime(s.lag(), s.Offset)) {
			list, next = append(list, s), &s
		}
	}
	return list
}

// endsInTwoRuns reports whether the last 0.4 s have seven different samples with one offset.
func endsInTwoRuns(sorted []Sample) bool {
	last, said := sorted[len(sorted)-1], make([]uint64, 0, 16)
	for i := len(sorted) - 1; i >= 0 && sorted[i].Offset == last.Offset && last.Stamp-sorted[i].Stamp <= 4*period; i-- {
		if !slices.Contains(said, sorted[i].Says) {
			said = append(said, sorted[i].Says)
		}
	}
	return len(said) >= 7
}

// hidesAStep reports whether its clock steps back in a gap that is as long, which is the input of a delay, or in one of two gaps.
func (g *gateway) hidesAStep() bool {
	return slices.ContainsFunc(g.gaps, func(gap sample.Span) bool {
		back := g.aheadAt(gap.From-1) - g.aheadAt(gap.To)
		return back > 0 && (len(g.gaps) > 1 || followsOn(back, gap.Len()+period, period))
	})
}

// passesForRight reports whether nothing shows the error of a sample's clock: no stamp with that error came early, and the next did not go back.
func (g *gateway) passesForRight(s Sample) bool {
	ahead := func(s Sample) sample.Time { return s.Stamp - epoch - sample.Time(s.Says) }
	return s.Offset == 0 && !slices.ContainsFunc(g.samples, func(other Sample) bool {
		return ahead(other) == ahead(s) && InFuture(other.lag(), 0) || other.Says > s.Says && other.farm() < s.Stamp-Tolerance
	})
}
