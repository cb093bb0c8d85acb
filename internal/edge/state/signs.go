package state

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An alert that is handed back is a sign for every edge that is down. One of those may return, and prove to have had it.
// It then shows nothing of the others. That is kept in notes, so the ledger decides as it would without them.

// The keys of other notes are hashes.
const lastSignKey, explainedKey = 1, 2

// Signs stands for all the alerts that have been handed back while some edge was away.
type Signs struct {
	_    struct{} `cbor:",toarray"`
	Last uint64   // The index of the last, unless release 0.6.0 committed it.
	Span sample.Span
}

// Signs returns those that the ledger has.
func (s *State) Signs() Signs {
	signs := Signs{Last: s.Notes[lastSignKey].At}
	for _, span := range s.Apart {
		signs.Span = signs.Span.Hull(span)
	}
	return signs
}

// Covers reports whether others have no alert that these lack.
func (s Signs) Covers(others Signs) bool {
	return others.Span.Empty() || s.Last == others.Last && s.Span.Clip(others.Span) == others.Span
}

// HandBack returns the command for notices that no working edge has.
func HandBack(news []Notice) Command {
	return Command{Notices: news, HandedBack: true, Note: &Note{Key: lastSignKey, Value: []byte{1}}}
}

// Explain returns an edge's word that it had them all before the ledger did.
func (s Signs) Explain() Note { return Note{Key: explainedKey, Value: records.Marshal(s)} }

// HasUnexplainedSigns reports whether an alert has been handed back that no edge has since proved to have had.
func (s *State) HasUnexplainedSigns() bool {
	var explained Signs
	if value := s.Notes[explainedKey].Value; len(s.Apart) > 0 && value != nil {
		_ = records.Unmarshal(value, &explained) // One that can't be read explains nothing.
	}
	return !explained.Covers(s.Signs())
}
