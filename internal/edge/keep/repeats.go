package keep

import (
	"hash/maphash"
	"maps"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// repeatsFor is how long a batch is remembered. Even a log with no budget keeps it for longer.
const repeatsFor = 30 * sample.Second

// repeats is the batches that are logged here and were never acknowledged, with their stamps. While an edge can find
// no second disk, gateways send all of those again every few seconds. Each is logged once in repeatsFor.
type repeats struct {
	stamps map[content]log.Stamp
	swept  sample.Time
}

func newRepeats() repeats { return repeats{stamps: map[content]log.Stamp{}} }

// content tells one batch from another, whoever took it and when.
type content struct {
	turbine int
	kinds   sample.Kinds
	span    sample.Span
	before  records.Reason
	sum     uint64
}

var contentSeed = maphash.MakeSeed()

// contentOf returns zero for an entry that is no batch.
func contentOf(e *log.Entry) content {
	if e.Form != log.Batch {
		return content{}
	}
	return content{e.Turbine, e.Kinds, e.Span, e.Before, maphash.Bytes(contentSeed, e.Data)}
}

func (r *repeats) add(c content, stamp log.Stamp) {
	if c == (content{}) {
		return
	}
	if now := sample.Time(stamp); now-r.swept > repeatsFor {
		r.swept = now
		maps.DeleteFunc(r.stamps, func(_ content, old log.Stamp) bool { return sample.Time(old) < now-repeatsFor })
	}
	r.stamps[c] = stamp
}

// find returns zero unless a batch is remembered.
func (r *repeats) find(c content) log.Stamp {
	if stamp, ok := r.stamps[c]; ok && sample.Time(stamp) >= sample.Now()-repeatsFor {
		return stamp
	}
	return 0
}
