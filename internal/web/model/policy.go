package model

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
)

// Policy is headquarters' own settings, which don't go to the farms.
type Policy struct {
	Version       int
	Webhooks      []Webhook
	Provider      *access.Provider `cbor:",omitempty"`
	RetentionDays int              // Zero keeps snapshots for ever.
	TrendsKept    *int             `cbor:",omitempty"`
	// BudgetMB, if set, replaces records.DefaultBudget. Each farm is told of it.
	BudgetMB *int64 `cbor:",omitempty"`
	// Stopped has the days for which snapshots and trends were kept until a restore. Each is zero once an admin has set it again.
	Stopped struct{ Snapshots, Trends int } `cbor:",omitzero"`
	// Changed says when each part was last set or removed. Headquarters fills it in.
	Changed map[string]sample.Time `cbor:",omitempty"`
}

// TrendDays says for how long trends are kept. Zero is for ever.
func (p Policy) TrendDays() int {
	if p.TrendsKept == nil {
		return 731
	}
	return *p.TrendsKept
}
