package model

import "context"

// Follower is a Backend that can fall behind its group.
type Follower interface {
	// Current says why this machine must answer nobody, or returns nil.
	// It is called for every request, and may wait out an election.
	Current(ctx context.Context) error
}

// Starter is a Backend whose alerts can't be read until it has caught up after a start.
type Starter interface {
	// IsStarting reports whether reading them would wait.
	IsStarting() bool
	// IsNew reports whether an alert's events may be sent meanwhile, since this machine can't have shown it in a later state.
	IsNew(a *Alert) bool
}

type admissionKey struct{}

// WithAdmission returns a context in which Readmit calls check.
func WithAdmission(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, admissionKey{}, check)
}

// Readmit refuses if the context is a request's, and the accounts as they are now don't allow that.
func Readmit(ctx context.Context) error {
	if check, ok := ctx.Value(admissionKey{}).(func() error); ok {
		return check()
	}
	return nil
}

// SessionKeys begins the key of each Record that says who is signed in.
const SessionKeys = "session/"
