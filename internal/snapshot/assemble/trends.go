package assemble

import (
	"fmt"
	"math"

	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

// DeriveOnTrends is Derive for a rule whose causes are rows of trends. It has no streams. It checks the alert's value, and keeps what gives that.
func DeriveOnTrends(scope *Scope, rows trend.Source) (*Derived, error) {
	a, cond := scope.Alert, &scope.Rule.Plan.Condition
	job := ontrends.Job{Condition: cond, Catalog: scope.Catalog, Farm: a.Farm, Source: rows}
	columns, err := job.Columns(a.Key, a.Time)
	if err != nil {
		return nil, err
	}
	job.Source = ontrends.SourceOf(columns)
	value, err := job.Recompute(a.Key, a.Time, a.Value)
	out := &Derived{Value: &value}
	if value == a.Value {
		out.Trends = columns
	}
	if value == a.Value || a.Standing == records.Withdrawn {
		return out, err
	}
	given := fmt.Sprintf("%.6g", value)
	if math.IsNaN(value) {
		given = "no value"
	}
	out.Missing = []Missing{{
		StreamID: StreamID{a.Farm, len(cond.Steps), a.Key}, Streams: 1, Span: sample.Span{From: a.Time, To: a.Time}, Reason: ValueMismatch, Open: true,
		Detail: fmt.Sprintf("The trends at headquarters give %s, and not exactly the alert's value. Some may still be on their way, behind all else that the link carries.", given),
	}}
	return out, err
}

// Trends returns the causes of an alert on those, if its record has them.
func (p *Picture) Trends() []ontrends.Column {
	if p.derived == nil {
		return nil
	}
	return p.derived.Trends
}
