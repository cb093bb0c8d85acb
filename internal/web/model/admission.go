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

// Admission is how a request was let in. A Backend checks it again as it commits the request's change.
type Admission struct {
	// Check refuses if the accounts as they are now don't allow the request.
	Check func() error
	// Session is the key of the Record that signs the caller in, or "" for a token.
	Session string
}

type admissionKey struct{}

// WithAdmission returns a context in which AdmissionOf finds one.
func WithAdmission(ctx context.Context, a Admission) context.Context {
	return context.WithValue(ctx, admissionKey{}, a)
}

// AdmissionOf reports false unless the context is that of a request that needs signing in.
func AdmissionOf(ctx context.Context) (Admission, bool) {
	a, ok := ctx.Value(admissionKey{}).(Admission)
	return a, ok
}

// Readmit makes the check of a context's Admission, if it has one.
func Readmit(ctx context.Context) error {
	if a, ok := AdmissionOf(ctx); ok {
		return a.Check()
	}
	return nil
}

// SessionKeys begins the key of each Record that says who is signed in.
const SessionKeys = "session/"
