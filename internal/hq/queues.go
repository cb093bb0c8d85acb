package hq

import (
	"math"
	"runtime"
	"strconv"

	"github.com/windsnap/windsnap/internal/base/fair"
)

// queues share a machine out among its farms, and bound what is under way for all of them together.
// In each, small work has a group of its own, so a lone alert's waits for a turn or two and not for
// a storm's. Within a group, farms take turns. journal/hundred-farms.md has the measurements.
type queues struct {
	// cpu has a unit for each processor that may decode or recompute. A quarter of them are left for the
	// archive and the collector. A batch of many alerts or records keeps its unit until it is stored:
	// that makes room for the work of applying it, which all later batches wait for.
	cpu *fair.Queue
	// pieces has a unit for each byte of the pieces that are being checked and stored.
	pieces *fair.Queue
}

const (
	// A lone alert's last pieces are smaller than smallPieces, and take under a millisecond to decode.
	smallPieces = 8 << 10
	// manyRows is how many alerts a batch can change without waiting for a turn.
	manyRows = 16
	// everybody may wait, since each session bounds its own messages.
	everybody = math.MaxInt / 2
)

func newQueues() queues {
	return queues{
		cpu:    fair.NewQueue(fair.Limits{Size: int64(max(1, runtime.GOMAXPROCS(0)*3/4)), Spare: 1, Waiting: everybody}),
		pieces: fair.NewQueue(fair.Limits{Size: 4 << 20, Spare: smallPieces + messageCost, Waiting: everybody}),
	}
}

// claimFor returns the farm's claim for work on some bytes of pieces.
func (s *session) claimFor(bytes int) fair.Claim {
	if bytes <= smallPieces {
		return fair.Claim{Group: "small pieces", Member: strconv.Itoa(s.farm)}
	}
	return fair.Claim{Group: "large pieces", Member: strconv.Itoa(s.farm)}
}
