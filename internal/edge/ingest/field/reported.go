package field

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A kind that a gateway has reported is told of all its signs of life, in whichever lane it lies, or a pause would seem longer
// there. A steady value may have been reported long ago, and to another edge. So the ledger has a note of those kinds.

// reported is the report-on-change kinds that a gateway has sent.
type reported struct {
	kinds sample.Kinds
	asked sample.Time // When the ledger last was.
}

// noteReported takes the part's.
func (s *signer) noteReported() {
	own := &s.origin(0).reported
	var more sample.Kinds
	for _, kind := range s.onChange {
		if !own.kinds.Has(kind) && slices.ContainsFunc(s.p.readings[kind], func(r series.Reading) bool { return r.IsSample() && r.Session == 0 }) {
			more = more.Or(sample.KindsOf(kind))
		}
	}
	if more == "" && (len(s.onChange) == 0 || max(s.w.Arrived-own.asked, own.asked-s.w.Arrived) < sample.Second) {
		return
	}
	key := ingest.NoteKey(fmt.Sprintf("reported %d %d", s.id, s.p.gateway))
	if more != "" {
		s.sink.Note(state.Note{Key: key, Add: more})
	}
	own.kinds, own.asked = own.kinds.Or(more).Or(sample.Kinds(s.sink.Noted(key))), s.w.Arrived
}
