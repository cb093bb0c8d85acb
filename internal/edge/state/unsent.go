package state

import "github.com/windsnap/windsnap/internal/snapshot/records"

// mostNews bounds State.news. A reader that is further behind looks at all of Unsent.
const mostNews = 1 << 15

// news lists the alerts whose place in Unsent has lately changed, or that were revised while there. It is not stored, and is replaced when full.
type news struct{ ids []records.AlertID }

// NewsCursor is how far a reader of UnsentSince has come. The zero one has read nothing.
type NewsCursor struct {
	news *news
	read int
}

// MarkUnsent notes that headquarters lacks an alert's latest Rev.
func (s *State) MarkUnsent(id records.AlertID) {
	s.Unsent[id] = true
	s.addNews(id)
}

func (s *State) addNews(id records.AlertID) {
	if s.news == nil || len(s.news.ids) == mostNews {
		s.news = &news{}
	}
	s.news.ids = append(s.news.ids, id)
}

// UnsentSince returns the alerts that were marked unsent or left Unsent after a cursor, and moves that on.
// It reports false if any may have.
func (s *State) UnsentSince(c *NewsCursor) (ids []records.AlertID, isKnown bool) {
	if s.news == nil {
		*c = NewsCursor{}
		return nil, false
	}
	if isKnown = c.news == s.news; isKnown {
		ids = s.news.ids[c.read:]
	}
	*c = NewsCursor{s.news, len(s.news.ids)}
	return ids, isKnown
}
