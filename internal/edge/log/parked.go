package log

import "github.com/windsnap/windsnap/internal/sample"

// These kinds lie beyond any catalogue's. Their Field entries have no samples, but records of messages that can't be read yet,
// which package mqtt writes. They are kept, copied and dropped like any other, and no rule, snapshot or trend reads them.
const (
	ParkedMarks sample.KindID = 4096 + iota
	ParkedPayloads
	ParkedBirths
	ParkedNodes
	// ParkedResends is package field's.
	ParkedResends
	ParkedReadings
	ParkedRelayed
)

// ParkedKinds has them all.
var ParkedKinds = sample.KindsOf(ParkedMarks, ParkedPayloads, ParkedBirths, ParkedNodes, ParkedResends, ParkedReadings, ParkedRelayed)

// IsParked reports whether an entry is of those.
func (e *Entry) IsParked() bool { return AreParked(e.Kinds) }

// AreParked is IsParked for an entry's kinds.
func AreParked(kinds sample.Kinds) bool { return len(kinds) == len(ParkedKinds) }
