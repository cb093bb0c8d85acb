package hq

import (
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unledFor is how long an edge's word that it has no leader counts.
const unledFor = 4 * sample.Time(records.UnledEvery)

// unled is an edge's word that it has long had no leader, and when that came.
type unled struct {
	Edge string
	At   sample.Time
}

// passOnUnled tells every machine of it, unless the farm has its link.
func (s *session) passOnUnled() {
	now := sample.Now()
	v := s.hq.view()
	if v == nil {
		return
	}
	if s.supplyAccounts(v); v.farms[s.farm].LinkUp(now) {
		return
	}
	word := note{Farm: s.farm, Unled: &unled{Edge: s.conn.Peer().Name, At: now}}
	_ = s.hq.write(s.ctx, &archive.Batch{Note: records.Marshal(word)}) // It soon comes again, and the connection's alerts matter more.
}

func (h *HQ) noteUnled(farm int, word unled) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unled[farm] = word
}

// unledEdge returns an edge that gets through and has no leader, if the farm's own connection ended well before. Otherwise it returns "".
func (h *HQ) unledEdge(farm int, record *index.Farm) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	word := h.unled[farm]
	if sample.Now()-word.At > unledFor || word.At-record.LastContact < index.SilentAfter {
		return ""
	}
	return word.Edge
}
