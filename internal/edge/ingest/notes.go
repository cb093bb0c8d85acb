package ingest

import (
	"hash/fnv"
	"strconv"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Notes is what gateways have shown that decides what their later messages mean. It is the same on every edge.
type Notes interface {
	// Noted returns a key's value, or nil. The caller must not change it.
	Noted(key uint64) []byte
	// Note never waits. It counts on this edge at once, and on all as soon as there is a quorum.
	Note(state.Note)
}

// NoteKey returns the key for a name.
func NoteKey(name string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name)) // A hash takes anything.
	return h.Sum64()
}

// A batch says that its source has no other samples in its span. That must not be said of a kind which a field gateway
// sends, though the batch's source has not left it out. So the farm notes which sort of gateway last sent each kind.

// noteSenderEvery is how often a source notes a kind again. Two that both send it then take turns no faster.
const noteSenderEvery = 10 * sample.Second

// FieldKinds is one source's view of the kinds of a turbine that field gateways send. It belongs to one goroutine.
type FieldKinds struct {
	notes Notes
	key   uint64
	noted sample.Kinds // By this source, lately.
	since sample.Time
}

// NewFieldKinds returns a turbine's.
func NewFieldKinds(notes Notes, turbine int) FieldKinds {
	return FieldKinds{notes: notes, key: NoteKey("field kinds " + strconv.Itoa(turbine))}
}

func (f *FieldKinds) all() sample.Kinds { return sample.Kinds(f.notes.Noted(f.key)) }

// Has reports whether a field gateway has been the last to send a kind.
func (f *FieldKinds) Has(kind sample.KindID) bool { return f.all().Has(kind) }

// Add takes the kinds of a field gateway's samples.
func (f *FieldKinds) Add(kinds sample.Kinds, now sample.Time) {
	if f.isDue(kinds, now) {
		f.notes.Note(state.Note{Key: f.key, Add: kinds})
	}
}

// remove takes those of a batch's.
func (f *FieldKinds) remove(kinds sample.Kinds, now sample.Time) {
	if f.isDue(kinds, now) {
		f.notes.Note(state.Note{Key: f.key, Remove: kinds})
	}
}

func (f *FieldKinds) isDue(kinds sample.Kinds, now sample.Time) bool {
	if now-f.since >= noteSenderEvery {
		f.noted, f.since = "", now
	}
	if kinds.Within(f.noted) {
		return false
	}
	f.noted = f.noted.Or(kinds)
	return true
}
