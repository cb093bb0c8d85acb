package satlink

import (
	"math"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/windsnap/windsnap/internal/base/must"
)

const (
	maxBlock   = 64
	maxRepairs = 32
	// leastBlock is the fewest packets whose repairs go ahead of data that waits. On a slow link
	// each packet would otherwise be a block, and cross two to four times.
	leastBlock = 4
	// bulkPause is how long bulk must have had nothing to send before its burst counts as over.
	bulkPause = 10 * time.Millisecond
)

// protector makes the repairs of one class. It groups packets into blocks, so that a
// burst shares a few repairs, each of which can stand in for any one packet of it.
type protector struct {
	exposed []source // Sent, and not yet in a block.
	repairs [][]byte // Bodies to send.
}

type source struct {
	at     time.Duration
	number uint32
	body   []byte
}

func (p *protector) cover(now time.Duration, number uint32, body []byte) {
	p.exposed = append(p.exposed, source{now, number, body})
}

// forget gives up on packets sent before then, for which sending again is as quick,
// and on those that the peer will no longer hold when the next packet arrives.
func (p *protector) forget(then time.Duration, next uint32) {
	for len(p.exposed) > 0 && (p.exposed[0].at < then || next-p.exposed[0].number > arrivalWindow-bitmapSize) {
		p.exposed[0] = source{}
		p.exposed = p.exposed[1:]
	}
}

// dueAt is when there is next a repair to send. Idle says that the class has no data waiting.
func (p *protector) dueAt(class Class, roundTrip time.Duration, idle bool) time.Duration {
	if len(p.repairs) > 0 {
		return 0
	}
	if len(p.exposed) == 0 {
		return never
	}
	// The short wait lets a trickle share repairs, and parts them from a burst of loss.
	oldest, newest := p.exposed[0].at, p.exposed[len(p.exposed)-1].at
	gathered := oldest + roundTrip/12
	switch {
	case class == Bulk && idle:
		return max(gathered, newest+bulkPause)
	case class == Bulk:
		return never
	case len(p.exposed) >= maxBlock:
		return 0
	case idle:
		return gathered
	case len(p.exposed) < leastBlock:
		return never
	}
	return oldest + roundTrip/3
}

// repair returns the body of the next repair, or nil if the oldest block needs none.
func (p *protector) repair(class Class, loss float64) []byte {
	if len(p.repairs) == 0 {
		p.closeBlock(class, loss)
	}
	if len(p.repairs) == 0 {
		return nil
	}
	body := p.repairs[0]
	p.repairs = p.repairs[1:]
	return body
}

func (p *protector) closeBlock(class Class, loss float64) {
	b := block{first: p.exposed[0].number}
	count, size := 0, 0
	for ; count < min(len(p.exposed), maxBlock) && p.exposed[count].number-b.first < bitmapSize; count++ {
		b.members.set(p.exposed[count].number - b.first)
		size = max(size, len(p.exposed[count].body))
	}
	sources := p.exposed[:count]
	p.exposed = p.exposed[count:]
	defer clear(sources)
	if b.repairs = repairsFor(class, count, loss); b.repairs == 0 {
		return
	}
	shards := make([][]byte, count+b.repairs)
	for i := range shards {
		if i < count {
			shards[i] = padded(sources[i].body, size)
		} else {
			shards[i] = make([]byte, size)
		}
	}
	if err := newCode(count, b.repairs).Encode(shards); err != nil {
		panic(err) // The shards are of one size.
	}
	for i, shard := range shards[count:] {
		p.repairs = append(p.repairs, repair{b, i, shard}.append(nil))
	}
}

// repairsFor returns how many repairs keep the risk of failing to rebuild a block of
// that many packets within the class's limit. It plans for more loss than was measured.
func repairsFor(class Class, packets int, measured float64) int {
	plan := [classes]struct{ leastLoss, risk float64 }{Urgent: {0.03, 1e-6}, Tail: {0.01, 5e-4}, Bulk: {0.005, 6e-3}}[class]
	loss := min(max(1.25*measured, plan.leastLoss), 0.15)
	// The negative binomial: chance is that of exactly that many losses before the last needed arrival.
	chance := math.Pow(1-loss, float64(packets))
	repairs := 0
	for success := chance; 1-success > plan.risk && repairs < maxRepairs; success += chance {
		repairs++
		chance *= loss * float64(packets+repairs-1) / float64(repairs)
	}
	return repairs
}

func newCode(sources, repairs int) reedsolomon.Encoder {
	return must.Get(reedsolomon.New(sources, repairs,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
}

func padded(body []byte, size int) []byte {
	if len(body) >= size {
		return body[:size]
	}
	out := make([]byte, size)
	copy(out, body)
	return out
}

func (b block) numbers() (numbers []uint32) {
	for i := range uint32(bitmapSize) {
		if b.members.has(i) {
			numbers = append(numbers, b.first+i)
		}
	}
	return numbers
}
