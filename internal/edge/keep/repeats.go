package keep

import (
	"bytes"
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
	logged map[content]repeat
	swept  sample.Time
}

type repeat struct {
	stamp log.Stamp
	data  []byte
}

func newRepeats() repeats { return repeats{logged: map[content]repeat{}} }

// content and its data tell one batch from another, whoever took it and when.
type content struct {
	turbine int
	kinds   sample.Kinds
	span    sample.Span
	before  records.Reason
}

// contentOf returns zero for an entry that is no batch.
func contentOf(e *log.Entry) content {
	if e.Form != log.Batch {
		return content{}
	}
	return content{e.Turbine, e.Kinds, e.Span, e.Before}
}

func (r *repeats) add(c content, data []byte, stamp log.Stamp) {
	if c == (content{}) {
		return
	}
	if now := sample.Time(stamp); now-r.swept > repeatsFor {
		r.swept = now
		maps.DeleteFunc(r.logged, func(_ content, old repeat) bool { return sample.Time(old.stamp) < now-repeatsFor })
	}
	r.logged[c] = repeat{stamp, data}
}

// find returns zero unless a batch is remembered.
func (r *repeats) find(c content, data []byte) log.Stamp {
	if old, ok := r.logged[c]; ok && sample.Time(old.stamp) >= sample.Now()-repeatsFor && bytes.Equal(old.data, data) {
		return old.stamp
	}
	return 0
}
