package dating

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// chain is pieces whose stamps follow on, in that order.
type chain struct {
	pieces run
	// lastLive is the live piece that dateLive has come to, or nil.
	lastLive *piece
}

// lastSettled returns the last of the settled pieces with which it begins, or nil.
func (c *chain) lastSettled() *piece {
	if n := sort.Search(len(c.pieces), func(i int) bool { return !c.pieces[i].settled }); n > 0 {
		return c.pieces[n-1]
	}
	return nil
}

// longestPause is the longest between two stamps that hides no step of the clock.
func longestPause(step sample.Time) sample.Time { return step*3/2 + sample.Second }

func followsOn(last, next, step sample.Time) bool {
	return next >= last && next-last <= longestPause(step)
}

// joint is a way in which one piece may follow another. Both are places in the order of arrival.
type joint struct {
	from, to  int
	missing   sample.Time // How many samples would lie between them.
	bridges   bool        // It passes over one sample, for which several pieces contend.
	against   int         // How many of the two have a step on that side of them, in their own message.
	overtaken int         // It is 1 if the later piece came well before the earlier, beside the start of that one's run.
}

func (j joint) apart() int { return max(j.from-j.to, j.to-j.from) }

// joints lists them, the best first. After a step back two pieces may fit equally. The order within messages then decides,
// or else which came in turn, or else which came nearer.
func joints(pieces []piece, step sample.Time) []joint {
	const mostRivals = 8
	byStamp := make([]int, len(pieces))
	for i := range byStamp {
		byStamp[i] = i
	}
	slices.SortFunc(byStamp, func(a, b int) int {
		return cmp.Or(cmp.Compare(pieces[a].first, pieces[b].first), cmp.Compare(pieces[a].last, pieces[b].last), a-b)
	})
	steps := stepsInMessages(pieces)
	all := make([]joint, 0, len(pieces))
	for n, from := range byStamp {
		end, later := pieces[from].last, byStamp[n+1:]
		later = later[sort.Search(len(later), func(i int) bool { return pieces[later[i]].first >= end }):]
		own, leadsUp := len(all), false
		for _, to := range later[:min(len(later), mostRivals)] {
			missing := max(0, pieces[to].first-end-step/2) / step
			if !followsOn(end, pieces[to].first, step) || leadsUp && missing > 0 {
				break
			}
			if pieces[to].settled && (!pieces[from].settled || pieces[from].offset != pieces[to].offset) {
				leadsUp = leadsUp || missing == 0 && pieces[from].arrived-pieces[to].arrived <= Tolerance
				continue // What led up to it may have been left out.
			}
			all = append(all, joint{from: from, to: to, missing: missing, against: steps[from+1] + steps[to]})
		}
		if leadsUp { // It is of a flush that is partly settled. Whatever else would fit is of another run.
			all = all[:own]
		}
		bridge(all[own:], pieces)
	}
	all = slices.DeleteFunc(all, func(j joint) bool { return pieces[j.from].stated && pieces[j.to].stated })
	markOvertaken(all, pieces)
	slices.SortFunc(all, func(a, b joint) int {
		if a.missing != b.missing {
			return cmp.Compare(a.missing, b.missing)
		}
		return cmp.Or(a.against-b.against, a.overtaken-b.overtaken, a.apart()-b.apart(), a.from-b.from, b.to-a.to)
	})
	return all
}

// markOvertaken is for a clock that steps back within a flush, and by whole flushes. One of the second run's then ends just where the first run's last began.
func markOvertaken(all []joint, pieces []piece) {
	var led []int // For each piece, one that it may follow on from in turn, plus 1.
	for i, j := range all {
		from, to := &pieces[j.from], &pieces[j.to]
		if to.arrived >= from.arrived-Tolerance {
			continue
		}
		if led == nil {
			led = make([]int, len(pieces))
			for _, k := range all {
				if k.missing == 0 && pieces[k.from].arrived < pieces[k.to].arrived {
					led[k.to] = max(led[k.to], k.from+1)
				}
			}
		}
		if led[j.from] == 0 || led[j.to] == 0 {
			continue
		}
		second, first := &pieces[led[j.from]-1], &pieces[led[j.to]-1]
		if distance(second.arrived, to.arrived) <= steadyWithin/2 && distance(second.lag(), from.lag()) <= steadyWithin && OnTime(first.lag(), 0) {
			all[i].overtaken = 1
		}
	}
}

// bridge takes the joints from one piece. Its message may leave out the next sample, which was stated ahead of it.
// If another run has that stamp too, the chain follows the message, and does not guess which of the two is its own.
func bridge(from []joint, pieces []piece) {
	contenders := 0
	for i := range from {
		switch j := &from[i]; {
		case j.missing == 0:
			contenders++
		case j.missing == 1 && contenders > 1 && j.to == j.from+1 && pieces[j.to].arrived == pieces[j.from].arrived:
			j.missing, j.bridges = 0, true
			for _, contender := range from[:contenders] {
				p := &pieces[contender.to]
				p.stated = p.first == p.last
			}
		}
	}
}

// stepsInMessages has 1 for each piece at which the stamps of one arrival go back. If they do so again, they are merely in no order.
func stepsInMessages(pieces []piece) []int {
	steps, last := make([]int, len(pieces)+1), 0
	for i := 1; i < len(pieces); i++ {
		switch p := &pieces[i]; {
		case p.arrived != pieces[i-1].arrived || p.first >= pieces[i-1].last:
		case last > 0 && pieces[last].arrived == p.arrived:
			steps[last] = 0
		default:
			steps[i], last = 1, i
		}
	}
	return steps
}

// ends is the joints that a piece has been given.
type ends struct{ in, out *joint }

// uncross mends two joints that fit either way round, if the run that came well ahead of the other up to there would come well after it from there on.
// The second run's end and the first's may come in one flush, and so be nearest to each other.
func uncross(taken []ends, all []joint, pieces []piece) {
	var byEnds map[[2]int]*joint
	isAhead := func(a, b int) bool { return pieces[a].arrived < pieces[b].arrived-Tolerance }
	for i := range all {
		early := &all[i]
		out, in := taken[early.from].out, taken[early.to].in
		if out == nil || in == nil || !isAhead(early.from, in.from) || !isAhead(early.to, out.to) {
			continue
		}
		if byEnds == nil {
			byEnds = map[[2]int]*joint{}
			for k := range all {
				byEnds[[2]int{all[k].from, all[k].to}] = &all[k]
			}
		}
		late := byEnds[[2]int{in.from, out.to}]
		if late != nil && early.missing+late.missing <= out.missing+in.missing && early.against+late.against <= out.against+in.against {
			taken[early.from].out, taken[early.to].in, taken[late.from].out, taken[late.to].in = early, early, late, late
		}
	}
}

// link puts each piece in a chain.
func link(pieces []piece, step sample.Time) (chains []*chain) {
	taken, all := make([]ends, len(pieces)), joints(pieces, step)
	for i := range all {
		j := &all[i]
		if taken[j.from].out == nil && taken[j.to].in == nil {
			taken[j.from].out, taken[j.to].in = j, j
		}
	}
	uncross(taken, all, pieces)
	for i := range pieces {
		if j := taken[i].in; j != nil {
			pieces[i].weak, pieces[i].afterGap, pieces[i].bridged = j.missing > 0 || j.against > 0, j.missing > 0 || j.bridges, j.bridges
		}
	}
	for _, j := range all {
		for _, rival := range []*joint{taken[j.from].out, taken[j.to].in} {
			if rival != nil && *rival != j && rival.missing == j.missing {
				pieces[rival.to].weak = true
			}
		}
	}
	for start := range pieces {
		if taken[start].in != nil {
			continue
		}
		c := new(chain)
		for i := start; ; i = taken[i].out.to {
			pieces[i].chain, pieces[i].place = c, len(c.pieces)
			c.pieces = append(c.pieces, &pieces[i])
			if taken[i].out == nil {
				break
			}
		}
		c.markOutOfTurn()
		chains = append(chains, c)
	}
	return chains
}

func (c *chain) markOutOfTurn() {
	earliest := c.pieces[len(c.pieces)-1]
	for i, p := range slices.Backward(c.pieces) {
		if p.arrived < earliest.arrived {
			earliest = p
		}
		overtakes := i > 0 && c.pieces[i-1].arrived > p.arrived
		leads := i+1 < len(c.pieces) && c.pieces[i+1].arrived >= p.arrived && distance(c.pieces[i+1].lag(), p.lag()) <= steadyWithin/2
		p.outOfTurn = earliest.lag() < p.lag()-steadyWithin || overtakes && !leads && !c.pieces[i:].overtakesAgain()
	}
}

// overtakesAgain reports whether the next piece with the first one's lag came before the one that it follows. A gateway may send every flush newest first.
func (r run) overtakesAgain() bool {
	const mostInFlush = 1024
	for i := 1; i < min(len(r), mostInFlush) && r[i].arrived >= r[0].arrived; i++ {
		if r[i].lag() <= r[0].lag()+steadyWithin/2 {
			return r[i].lag() >= r[0].lag()-steadyWithin/2 && r[i-1].arrived > r[i].arrived
		}
	}
	return false
}

// spread gives the offsets of a chain's live pieces to the others. The rest are those at its ends that no such offset fits.
func (c *chain) spread(all []*chain) (runs, rest []run) {
	var last *piece
	start := 0
	cutAt := func(end int) {
		c.pieces[start:end].setOffset(last.offset)
		runs, start = append(runs, c.pieces[start:end]), end
	}
	for _, p := range c.pieces {
		if !p.live {
			continue
		}
		if last == nil {
			start = c.reachBack(p)
			rest = append(rest, c.pieces[:start])
		} else if p.offset != last.offset {
			cutAt(c.stepBetween(last, p, all))
		}
		last = p
	}
	if last != nil {
		end := c.reach(last, len(c.pieces))
		if end < len(c.pieces) {
			end = cmp.Or(c.lastWeak(last.place, end), end)
		}
		cutAt(end)
	}
	return runs, slices.DeleteFunc(append(rest, c.pieces[start:]), func(r run) bool { return len(r) == 0 })
}

// reachBack returns where the run of a chain's first live piece begins: after all that its offset would put in the future.
func (c *chain) reachBack(p *piece) int {
	i := p.place
	for i > 0 && !InFuture(c.pieces[i-1].lag(), p.offset) {
		i--
	}
	if i == 0 {
		return 0
	}
	i = cmp.Or(c.lastWeak(i-1, p.place), i)
	p.weak = true // The step may lie anywhere before it.
	return i
}

// reach returns the first place after a piece that its offset would put in the future, or else a limit.
func (c *chain) reach(p *piece, limit int) int {
	i := p.place + 1
	for i < limit && !InFuture(c.pieces[i].lag(), p.offset) {
		i++
	}
	return i
}

// lastWeak returns the last weak link after one place and up to another, or zero.
func (c *chain) lastWeak(after, upTo int) int {
	for i := upTo; i > after; i-- {
		if c.pieces[i].weak {
			return i
		}
	}
	return 0
}

// stepBetween returns where the later of two live pieces' offsets begins.
func (c *chain) stepBetween(a, b *piece, all []*chain) int {
	latest := c.reach(a, b.place)
	after := latest - 1
	for after > a.place && !InFuture(c.pieces[after].lag(), b.offset) {
		after--
	}
	if weak := c.lastWeak(after, latest); weak != 0 || b.offset < a.offset {
		return cmp.Or(c.firstAsLate(after, weak, b), latest)
	}
	if at := c.besideSecondRun(a, b, all); after < at && at <= latest {
		return at
	}
	// Otherwise a step back leaves no break only if nothing was sent for as long.
	pause := func(i int) sample.Time { return c.pieces[i].arrived - c.pieces[i-1].arrived }
	longest := latest
	for i := latest; i > after; i-- {
		if pause(i) > pause(longest) {
			longest = i
		}
	}
	return longest
}

// firstAsLate goes back from a weak link to each one before it, after some place, whose pieces came in an earlier flush, with a live one's lag.
func (c *chain) firstAsLate(after, weak int, live *piece) int {
	for at := c.lastWeak(after, weak-1); at != 0 && live.arrived-c.pieces[at].arrived <= liveAfter; at = c.lastWeak(after, at-1) {
		isAFlush := c.pieces[weak].arrived-c.pieces[at].arrived >= likelyAfter
		if isAFlush && distance(c.pieces[at:weak].leastLag(), live.lag()) <= steadyWithin {
			weak = at
		}
	}
	return weak
}

// besideSecondRun returns the first place after a live piece whose stamps another chain has too, if that is as long as the step to a later one. Else it is zero.
// A message then went from one run to the other with no break, and that chain has what it passed over.
func (c *chain) besideSecondRun(a, b *piece, all []*chain) int {
	for _, other := range all {
		twice, came := other.pieces.under(0), other.pieces[0].arrived
		if other.lastLive != nil || came <= a.arrived || came > b.arrived+liveAfter || !OnTime(twice.Len(), b.offset-a.offset) {
			continue
		}
		if i := slices.IndexFunc(c.pieces[a.place+1:b.place+1], func(p *piece) bool { return twice.Has(p.first) }); i >= 0 {
			return a.place + 1 + i
		}
	}
	return 0
}
