package modbus

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// prober asks for mute blocks on a connection of its own. So no other register waits for their answers, or loses its connection to them.
type prober struct {
	dial    func() (Client, error)
	probes  chan probe // Of the round that is under way, if any. It is closed at that round's end.
	witness *block     // The last that the poller has read, if any.
}

// probe is what came of asking for a block. With neither an answer nor a wait, the poller has to try for itself.
type probe struct {
	block               *block
	isMute, hasAnswered bool
}

// goOn takes how long an answer usually takes, and the device's habits. It never waits.
func (p *prober) goOn(ctx context.Context, blocks []*block, usual sample.Time, h habits) {
	for p.probes != nil {
		select {
		case got, isOpen := <-p.probes:
			switch b := got.block; {
			case !isOpen:
				p.probes = nil
			case got.isMute:
				b.putOff(sample.Now(), tryAgain)
			default:
				b.isMute, b.hasAnswered = false, got.hasAnswered
			}
		default:
			return
		}
	}
	if due := muteBlocks(blocks, sample.Now()); due != nil {
		likeliestFirst(due, blocks)
		p.probes = make(chan probe, len(due))
		go p.ask(ctx, due, p.witness, usual, h, p.probes)
	}
}

// muteBlocks returns those that are due by some time. The ones that have waited longest come first.
func muteBlocks(blocks []*block, by sample.Time) (mute []*block) {
	for b := range walk(blocks) {
		if b.isMute && b.due <= by && b.isWorthAsking() {
			mute = append(mute, b)
		}
	}
	slices.SortStableFunc(mute, func(a, b *block) int { return cmp.Compare(a.due, b.due) })
	return mute
}

// likeliestFirst orders the blocks that have yet to be asked for by how far they are from any that has proved mute, since bad registers tend to be neighbours.
func likeliestFirst(due, all []*block) {
	var proved []*block
	for b := range walk(all) {
		if b.isMute && b.parts == nil && b.refusedSince != 0 {
			proved = append(proved, b)
		}
	}
	distance := map[*block]int{}
	for _, b := range due {
		nearest := math.MaxInt
		for _, other := range proved {
			if apart := b.first.Address - other.first.Address; other.first.Table == b.first.Table {
				nearest = min(nearest, max(apart, -apart))
			}
		}
		distance[b] = nearest
	}
	slices.SortStableFunc(due, func(a, b *block) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(distance[b], distance[a])) })
}

func (b *block) wake() { b.isMute, b.due = false, 0 }

// ask ends its round at the first block that is still mute, since the connection may hang on that.
func (p *prober) ask(ctx context.Context, blocks []*block, witness *block, usual sample.Time, h habits, probes chan<- probe) {
	defer close(probes)
	l, err := openLink(p.dial)
	isServed := err == nil
	if isServed {
		defer l.close()
		l.habits, l.isAwake = h, true
		_, _ = l.read(ctx, witness) // Only whether its connection lasts counts.
		isServed = l.client != nil
	}
	for _, b := range blocks {
		got := probe{block: b}
		if isServed {
			_, err = l.read(ctx, b)
			got.isMute, got.hasAnswered = isMute(err, sample.Now()-l.asked, usual), err == nil
			isServed = l.client != nil
		}
		if probes <- got; got.isMute {
			return
		}
	}
}
