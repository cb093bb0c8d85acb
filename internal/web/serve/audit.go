package serve

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	auditPrefix = "audit/"
	// farmAuditSize bounds the log at a farm, where it lives in the ledger's memory.
	farmAuditSize = 5000
)

// withAudit lets a Backend find the entry that must go with a request's change.
func (s *Core) withAudit(ctx context.Context, c *Call) context.Context {
	if c.Method == http.MethodGet {
		return ctx
	}
	return model.WithAudit(ctx, func() model.Record {
		c.changedAt.CompareAndSwap(0, s.auditTime())
		return s.auditRecord(c, c.changedAt.Load(), fmt.Sprintf("made a change by %s %.200s, of which no more was recorded", c.Method, c.URL.Path))
	})
}

// Audit records a change that has been made. The process's log gets it too, so
// that it is not lost if the group can't take it.
func (s *Core) Audit(c *Call, format string, args ...any) {
	ctx, cancel := context.WithTimeout(s.Life, 5*time.Second)
	defer cancel()
	if err := s.Backend.Write(ctx, s.AuditRecords(c, fmt.Sprintf(format, args...))...); err != nil {
		s.Log.Error("the audit log may lack the last change", "err", err)
	}
}

// auditTime returns the present, and never the same time twice.
func (s *Core) auditTime() int64 {
	for {
		last := s.lastAudit.Load()
		if at := max(time.Now().UnixNano(), last+1); s.lastAudit.CompareAndSwap(last, at) {
			return at
		}
	}
}

// auditRecord makes an entry. Keys fall as time rises, so that a scan gives the newest first.
func (s *Core) auditRecord(c *Call, at int64, what string) model.Record {
	entry := api.AuditEntry{At: api.Time(at), Who: c.Who.Name, From: c.Address(), Machine: s.Node.Name, What: what}
	return model.Record{Key: fmt.Sprintf("%s%016x-%s", auditPrefix, math.MaxInt64-at, s.Node.Name), Value: records.Marshal(entry)}
}

// AuditRecords returns the writes that add an entry, in place of the one that went with the change.
func (s *Core) AuditRecords(c *Call, what string) []model.Record {
	s.Log.Info("audit", "who", c.Who.Name, "from", c.Address(), "what", what)
	stored := []model.Record{s.auditRecord(c, cmp.Or(c.changedAt.Swap(0), s.auditTime()), what)}
	if s.HQ == nil {
		// If the scan fails, the next entry trims for both.
		all, _ := s.Backend.Scan(auditPrefix, auditPrefix+"~", 2*farmAuditSize)
		for _, old := range all[min(len(all), farmAuditSize-1):] {
			stored = append(stored, model.Record{Key: old.Key})
		}
	}
	return stored
}

func (s *Core) ListAudit(c *Call) (any, error) {
	p := c.Params()
	limit, from := cmp.Or(p.Number("limit", 10_000), 100), p.Text("page")
	if err := p.Done(); err != nil {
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
