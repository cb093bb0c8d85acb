package state

import (
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// Listening splits the times that the ledger has as deaf, or will if it next moves at now, by what an edge's diary shows.
func (s *State) Listening(diary presence.Diary, now sample.Time) (deaf, listened sample.Spans) {
	deaf = s.SeemsDeaf(sample.Spans{{To: now}}, now)
	for _, span := range deaf {
		listened = listened.Union(diary.Listened(span, len(s.View.Edges)))
	}
	return deaf.Minus(listened), listened
}
