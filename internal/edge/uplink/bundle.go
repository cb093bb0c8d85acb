package uplink

import (
	"context"
	"math"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A part of a support bundle is a second of the link, within these.
	leastBundlePart, mostBundlePart = 2 << 10, 256 << 10
	// bundleWaits is how long one waits for the link to be free. Headquarters then asks again.
	bundleWaits = records.AnswerWithin / 2
)

// answerBundle sends a part only while nothing else waits, and behind all that may come.
func (s *session) answerBundle(ctx context.Context, n uint64, ask records.BundleAsk) error {
	isFree := func() bool { return s.conn.Queued(satlink.Bulk, math.MaxInt64) == 0 }
	for began := time.Now(); !ask.Begin && !isFree() && time.Since(began) < bundleWaits && chans.Sleep(ctx, leaderEvery); {
	}
	rank := int64(0)
	if ask.Most = 0; !ask.Begin && isFree() {
		ask.Most, rank = min(max(int(s.conn.Rate()/8), leastBundlePart), mostBundlePart), math.MaxInt64
	}
	answer := records.Answer{N: n}
	var err error
	if answer.Bundle, err = s.Farm.BundlePart(ctx, ask); err != nil {
		answer.Error = err.Error()
	}
	return s.conn.Send(records.Marshal(records.Up{Answer: &answer}), satlink.Bulk, rank)
}
