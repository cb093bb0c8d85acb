package state

import "github.com/windsnap/windsnap/internal/snapshot/records"

// mostNews bounds a News. A reader that is further behind looks at the whole set.
const mostNews = 1 << 15

// News lists the alerts that have lately joined a set, changed in it or left it, so that its readers need not walk it.
// The zero one is empty.
type News struct{ page *newsPage }

// NewNews returns an empty one whose readers know what they have read, even before anything is listed.
func NewNews() News { return News{&newsPage{}} }

// newsPage is replaced when it is full.
type newsPage struct{ ids []records.AlertID }

// NewsCursor is how far a reader of a News has come. The zero one has read nothing.
type NewsCursor struct {
	page *newsPage
	read int
}

// Add lists an alert.
func (n *News) Add(id records.AlertID) {
	if n.page == nil || len(n.page.ids) == mostNews {
		n.page = &newsPage{}
	}
	n.page.ids = append(n.page.ids, id)
}

// Since returns the alerts that were listed after a cursor, and moves that on. It reports false if any may have been.
func (n *News) Since(c *NewsCursor) (ids []records.AlertID, isKnown bool) {
	if n.page == nil {
		*c = NewsCursor{}
		return nil, false
	}
	if isKnown = c.page == n.page; isKnown {
		ids = n.page.ids[c.read:]
	}
	*c = NewsCursor{n.page, len(n.page.ids)}
	return ids, isKnown
}

// MarkUnsent notes that headquarters lacks an alert's latest Rev.
func (s *State) MarkUnsent(id records.AlertID) {
	s.Unsent[id] = true
	s.news.Add(id)
}

// UnsentSince is News.Since for Unsent.
func (s *State) UnsentSince(c *NewsCursor) (ids []records.AlertID, isKnown bool) {
	return s.news.Since(c)
}
