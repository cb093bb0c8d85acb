package model

import "context"

type auditKey struct{}

// WithAudit returns a context in which AuditOf finds the record that entry makes.
func WithAudit(ctx context.Context, entry func() Record) context.Context {
	return context.WithValue(ctx, auditKey{}, entry)
}

// AuditOf returns the record that a Backend must store in one step with a request's change, if the context
// is a request's. It says who asked for what, and stays only if the machine fails before it has said more.
func AuditOf(ctx context.Context) []Record {
	if record, ok := ctx.Value(auditKey{}).(func() Record); ok {
		return []Record{record()}
	}
	return nil
}
