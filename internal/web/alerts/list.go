package alerts

import (
	"cmp"
	"fmt"
	"iter"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// A search is read, encoded and sent a slice at a time, so a long one takes no more memory than
// a short one, and no processor for long. Searches that ask the same share their slices.

const (
	// The first slice is what the pages show at once. It has a queue of its own.
	firstSlice, LaterSlice = 200, 512
	// sharedBytes is about three whole lists.
	sharedBytes = 48 << 20
)

// slice is some consecutive alerts of a search, newest first. It never changes.
type slice struct {
	ids  []records.AlertID
	json []byte         // Each alert's, with a comma before it.
	ends []int          // Where each alert ends in json.
	next model.Position // Where the search goes on, or zero if it has no more.
	read uint64         // How many searches had begun before it was read.
}

func (s *slice) alert(i int) []byte {
	start := 0
	if i > 0 {
		start = s.ends[i-1]
	}
	return s.json[start+1 : s.ends[i]]
}

// sharedSlices has the slices of the searches that are under way. A search takes only those
// that were read after it began, so it shows every change that was made before.
type sharedSlices struct {
	mu       sync.Mutex
	begun    uint64
	underWay int
	byQuery  map[string]*slice
	bytes    int
}

// begin returns the number of a new search, which must end.
func (s *sharedSlices) begin() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay++
	s.begun++
	return s.begun
}

func (s *sharedSlices) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay--
	if s.underWay == 0 {
		s.byQuery, s.bytes = nil, 0
	}
}

// find returns a slice that a search may use, or else nil and how many searches have begun.
func (s *sharedSlices) find(query string, search uint64) (*slice, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.byQuery[query]; found != nil && found.read >= search {
		return found, 0
	}
	return nil, s.begun
}

func (s *sharedSlices) keep(query string, fresh *slice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byQuery == nil || s.bytes > sharedBytes {
		s.byQuery, s.bytes = map[string]*slice{}, 0
	}
	if old := s.byQuery[query]; old != nil {
		if old.read >= fresh.read {
			return
		}
		s.bytes -= len(query) + cap(old.json)
	}
	s.byQuery[query] = fresh
	s.bytes += len(query) + cap(fresh.json)
}

// slices yields up to q.Limit alerts of a search. It ends after an error.
func (s *Server) slices(c *serve.Call, q model.Query) iter.Seq2[*slice, error] {
	return func(yield func(*slice, error) bool) {
		search := s.shared.begin()
		defer s.shared.end()
		for left, size := q.Limit, firstSlice; left > 0; left, size = left-size, LaterSlice {
			q.Limit = min(left, size)
			found, err := s.slice(c, q, search, size == firstSlice)
			if !yield(found, err) || err != nil || found.next.Time == 0 {
				return
			}
			q.Before, q.Until = found.next, found.next.Time
		}
	}
}

func (s *Server) slice(c *serve.Call, q model.Query, search uint64, first bool) (*slice, error) {
	query := string(records.Marshal(q))
	found, _ := s.shared.find(query, search)
	if found != nil {
		return found, nil
	}
	share := s.Share(c)
	if first {
		share = s.PromptShare(c)
		share.Claim.Group = "first slice"
	}
	err := share.Do(c.Context(), func() (err error) {
		var begun uint64
		// Somebody else may have read it while this search waited.
		found, begun = s.shared.find(query, search)
		if found != nil {
			return nil
		}
		found, err = s.readSlice(c, q)
		if err == nil {
			found.read = begun
			s.shared.keep(query, found)
		}
		return err
	})
	return found, err
}

func (s *Server) readSlice(c *serve.Call, q model.Query) (*slice, error) {
	const usualBytes = 600
	limit := q.Limit
	q.Limit++
	alerts, err := s.Search(c.Context(), q)
	if err != nil {
		return nil, err
	}
	out := &slice{json: make([]byte, 0, usualBytes*len(alerts))}
	if len(alerts) > limit {
		alerts = alerts[:limit]
		out.next = model.Position{Time: alerts[limit-1].Time, ID: alerts[limit-1].ID()}
	}
	for i := range alerts {
		out.json = append(append(out.json, ','), serve.MustJSON(s.AlertOf(&alerts[i]))...)
		out.ids = append(out.ids, alerts[i].ID())
		out.ends = append(out.ends, len(out.json))
	}
	return out, nil
}

// pageOf reads a search with its paging.
func pageOf(p *serve.Params) model.Query {
	q := SearchOf(p)
	q.Limit = cmp.Or(p.Number("limit", maxPage), 100)
	if page := p.Text("page"); page != "" {
		if _, err := fmt.Sscanf(page, "%d.%x", &q.Before.Time, &q.Before.ID); err != nil {
			p.Refuse("page", `the "next" of an earlier answer`)
		}
		q.Until = min(cmp.Or(q.Until, q.Before.Time), q.Before.Time)
	}
	return q
}

// ListAlerts writes an api.AlertPage.
func (s *Server) ListAlerts(c *serve.Call) error {
	const opening = `{"alerts":[`
	p := c.Params()
	q, before := pageOf(p), p.Text("before")
	if err := p.Done(); err != nil {
		return err
	}
	if before != "" && q.Before.Time == 0 {
		a, err := s.FindAlert(c, before)
		if err != nil {
			return err
		}
		q.Before, q.Until = model.Position{Time: a.Time, ID: a.ID()}, min(cmp.Or(q.Until, a.Time), a.Time)
	}
	leave, err := s.Listing.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	c.W.Header().Set("Content-Type", "application/json")
	// The problem is taken first too, since the machine may catch up after its alerts were read.
	rest := api.AlertPage{Alerts: []api.Alert{}, Problem: s.Problem()}
	for found, err := range s.slices(c, q) {
		if err != nil {
			return err
		}
		text := found.json
		if !c.Started {
			text = append([]byte(opening), text[min(1, len(text)):]...)
		}
		if _, err := c.Write(text); err != nil {
			return err
		}
		rest.Problem, rest.Next = cmp.Or(s.Problem(), rest.Problem), ""
		if found.next.Time != 0 {
			rest.Next = fmt.Sprintf("%d.%x", found.next.Time, uint64(found.next.ID))
		}
	}
	_, err = c.Write(append(serve.MustJSON(rest)[len(opening):], '\n'))
	return err
}
