package web

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	auditPrefix = "audit/"
	// farmAuditSize bounds the log at a farm, where it lives in the ledger's memory.
	farmAuditSize = 5000
)

// audit records a change that has been made. The process's log gets it too, so
// that it is not lost if the group can't take it.
func (s *Server) audit(c *call, format string, args ...any) {
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	if err := s.Backend.Write(ctx, s.auditRecords(c, fmt.Sprintf(format, args...))...); err != nil {
		s.Log.Error("the audit log may lack the last change", "err", err)
	}
}

// auditRecords returns the writes that add an entry. Keys fall as time rises, so
// that a scan gives the newest first.
func (s *Server) auditRecords(c *call, what string) []Record {
	at := time.Now().UnixNano()
	for {
		last := s.lastAudit.Load()
		if at = max(at, last+1); s.lastAudit.CompareAndSwap(last, at) {
			break
		}
	}
	entry := api.AuditEntry{At: api.Time(at), Who: c.who.Name, From: c.address(), Machine: s.Node.Name, What: what}
	s.Log.Info("audit", "who", entry.Who, "from", entry.From, "what", what)
	stored := []Record{{fmt.Sprintf("%s%016x-%s", auditPrefix, math.MaxInt64-at, s.Node.Name), records.Marshal(entry)}}
	if s.hq == nil {
		// If the scan fails, the next entry trims for both.
		all, _ := s.Backend.Scan(auditPrefix, auditPrefix+"~", 2*farmAuditSize)
		for _, old := range all[min(len(all), farmAuditSize-1):] {
			stored = append(stored, Record{Key: old.Key})
		}
	}
	return stored
}

func (s *Server) listAudit(c *call) (any, error) {
	p := c.params()
	limit, from := cmp.Or(p.number("limit", 10_000), 100), p.text("page")
	if err := p.done(); err != nil {
		return nil, err
	}
	stored, err := s.Backend.Scan(auditPrefix+from, auditPrefix+"~", limit+1)
	if err != nil {
		return nil, err
	}
	var page api.AuditPage
	if len(stored) > limit {
		page.Next, stored = strings.TrimPrefix(stored[limit].Key, auditPrefix), stored[:limit]
	}
	page.Entries = make([]api.AuditEntry, len(stored))
	for i, r := range stored {
		if err := records.Unmarshal(r.Value, &page.Entries[i]); err != nil {
			return nil, err
		}
	}
	return page, nil
}
