package satlink

import (
	"slices"
	"time"
)

const (
	// arrivalWindow is how many packets are remembered, to spot repeats and to rebuild others.
	arrivalWindow = 512
	// maxRebuilds bounds the blocks that wait for more repairs.
	maxRebuilds = 8
)

// arrivals knows which packets have come, and rebuilds missing ones from repairs.
type arrivals struct {
	recent    [arrivalWindow]arrival
	largest   uint32
	largestAt time.Duration
	bytes     int64 // On the line, of all that arrived.
	bytesThen int64 // When largest did.
	rebuilds  []rebuild
}

type arrival struct {
	number  uint32
	present bool
	body    []byte // Only if it holds fragments.
}

// rebuild is a block that lacks packets, with its repairs so far.
type rebuild struct {
	block  block
	size   int
	shards [][]byte
}

func (a *arrivals) find(number uint32) *arrival {
	if slot := &a.recent[number%arrivalWindow]; slot.present && slot.number == number {
		return slot
	}
	return nil
}

func (a *arrivals) tooOld(number uint32) bool {
	return number < a.largest && a.largest-number >= arrivalWindow
}

// seen is also true of a packet too old to tell.
func (a *arrivals) seen(number uint32) bool { return a.tooOld(number) || a.find(number) != nil }

func (a *arrivals) ack(now time.Duration) *ack {
	k := &ack{largest: a.largest, arrival: a.largestAt, held: max(now-a.largestAt, 0), bytes: a.bytesThen}
	for i := range min(a.largest, bitmapSize) {
		if a.find(a.largest-1-i) == nil {
			k.missing.set(i)
		}
	}
	return k
}

// add takes a packet not seen before, and returns the bodies of fragments that it
// brings: its own, and those that can now be rebuilt.
func (a *arrivals) add(now time.Duration, number uint32, size int, p *packet) (bodies [][]byte, err error) {
	a.bytes += int64(size)
	if number >= a.largest {
		a.largest, a.largestAt, a.bytesThen = number, now, a.bytes
	}
	slot := &a.recent[number%arrivalWindow]
	*slot = arrival{number: number, present: true}
	var touched block
	switch p.content {
	case contentFragments:
		slot.body, bodies = p.body, [][]byte{p.body}
	case contentRepair:
		if touched, err = a.addRepair(number, p.body); err != nil {
			return nil, err
		}
	}
	a.rebuilds = slices.DeleteFunc(a.rebuilds, func(r rebuild) bool {
		if a.tooOld(r.block.first) {
			return true
		}
		if r.block != touched && !r.block.members.has(number-r.block.first) {
			return false
		}
		rebuilt, done := a.solve(r)
		bodies = append(bodies, rebuilt...)
		return done
	})
	return bodies, nil
}

func (a *arrivals) addRepair(number uint32, body []byte) (block, error) {
	p, err := parseRepair(body)
	if err != nil {
		return block{}, err
	}
	if numbers := p.block.numbers(); numbers[len(numbers)-1] >= number || p.block.first >= number || len(numbers) > maxBlock {
		return block{}, errMalformed
	}
	i := slices.IndexFunc(a.rebuilds, func(r rebuild) bool { return r.block == p.block })
	if i < 0 {
		if len(a.rebuilds) == maxRebuilds {
			a.rebuilds = slices.Delete(a.rebuilds, 0, 1)
		}
		i = len(a.rebuilds)
		a.rebuilds = append(a.rebuilds, rebuild{p.block, len(p.shard), make([][]byte, p.block.repairs)})
	}
	if len(p.shard) != a.rebuilds[i].size {
		return block{}, errMalformed
	}
	a.rebuilds[i].shards[p.index] = p.shard
	return p.block, nil
}

// solve rebuilds the block's missing packets if it can, and reports whether none is left.
func (a *arrivals) solve(r rebuild) (rebuilt [][]byte, done bool) {
	numbers := r.block.numbers()
	missing := slices.DeleteFunc(slices.Clone(numbers), a.seen)
	if len(missing) == 0 {
		return nil, true
	}
	shards := make([][]byte, len(numbers), len(numbers)+len(r.shards))
	for i, number := range numbers {
		if slot := a.find(number); slot != nil {
			shards[i] = padded(slot.body, r.size)
		}
	}
	shards = append(shards, r.shards...)
	if newCode(len(numbers), len(r.shards)).ReconstructData(shards) != nil {
		return nil, false // Too few so far.
	}
	for _, number := range missing {
		body := shards[slices.Index(numbers, number)]
		a.recent[number%arrivalWindow] = arrival{number, true, body}
		rebuilt = append(rebuilt, body)
	}
	return rebuilt, true
}
