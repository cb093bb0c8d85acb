package pubsub

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The messages on the sample path are little-endian words followed by runs, which
// are never copied or decoded on arrival. They come from authenticated colleagues
// that speak the same version, and that checked the runs at ingest.

var le = binary.LittleEndian

func appendWords(dst []byte, words ...uint64) []byte {
	for _, w := range words {
		dst = le.AppendUint64(dst, w)
	}
	return dst
}

// words reads what appendWords wrote.
type words []byte

func (w *words) next() uint64 {
	v := le.Uint64(*w)
	*w = (*w)[8:]
	return v
}

func (w *words) time() sample.Time { return sample.Time(w.next()) }

func (w *words) span() sample.Span { return sample.Span{From: w.time(), To: w.time()} }

func (w *words) shard() history.Shard {
	key := w.next()
	return history.Shard{Turbine: int(key >> 16), Component: sample.KindID(key)}
}

func (w *words) bytes() []byte {
	size := w.next()
	out := (*w)[:size:size]
	*w = (*w)[size:]
	return out
}

// reasons numbers the values of ingest.Batch.Before.
var reasons = [...]records.Reason{"", records.SourceSilent, records.SourceDropped}

// Push is a shard's next span, or the notice that its source has sent nothing for it.
type Push struct {
	Shard history.Shard
	Span  sample.Span
	// Through is as far as there is data. It is short of Span.To in a notice of silence.
	Through sample.Time
	// Behind, in a notice, is when the source was last heard, if it was then still sending
	// older data, or when the farm could hear it again. Up to there it was late, and not silent.
	Behind sample.Time
	Runs   []byte // Only the kinds that the sender takes the receiving edge to read.
	kinds  []byte
}

// Silent reports whether p is a notice of silence.
func (p *Push) Silent() bool { return p.Through < p.Span.To }

// Has reports whether Runs holds all there is of some kinds. It may not while the
// sender's routing is older than the receiver's.
func (p *Push) Has(kinds []sample.KindID) bool {
	found := 0
	for i := 0; i < len(p.kinds); i += 2 {
		if slices.Contains(kinds, sample.KindID(le.Uint16(p.kinds[i:]))) {
			found++
		}
	}
	return found == len(kinds)
}

// append appends the push with only some kinds of its runs.
func (p *Push) append(dst []byte, kinds []sample.KindID) []byte {
	dst = appendWords(dst, shardKey(p.Shard), uint64(p.Span.From), uint64(p.Span.To), uint64(p.Through), uint64(p.Behind), uint64(2*len(kinds)))
	for _, kind := range kinds {
		dst = le.AppendUint16(dst, uint16(kind))
	}
	for kind, encoded := range sample.ByKind(p.Runs) {
		if slices.Contains(kinds, kind) {
			dst = append(dst, encoded...)
		}
	}
	return dst
}

func (n *Node) receivePush(_ string, body []byte) {
	w := words(body)
	p := Push{Shard: w.shard(), Span: w.span(), Through: w.time(), Behind: w.time(), kinds: w.bytes()}
	p.Runs = w
	if p.Silent() {
		n.noteSilence(p)
	}
	n.subscriber.Push(p)
}

// Marker follows a shard's data on one channel, and carries all the marks that are due.
type Marker struct {
	Shard history.Shard
	Marks []cut.Mark
}

func (n *Node) receiveMarker(from string, body []byte) {
	var m Marker
	if err := records.Unmarshal(body, &m); err != nil {
		n.Log.Error("unreadable marker", "from", from, "error", err)
		return
	}
	n.subscriber.Marker(m)
}
