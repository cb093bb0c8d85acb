package source

import (
	"context"
)

type forRecordsKey struct{}

// ForRecords says that what is fetched under a context is for snapshots or trends, and not for rules. Those get no
// changes from a span of which edges that are away may have more. This is apart from the work's class, which can change no answer.
func ForRecords(ctx context.Context) context.Context {
	return context.WithValue(ctx, forRecordsKey{}, true)
}

func isForRecords(ctx context.Context) bool {
	return ctx.Value(forRecordsKey{}) != nil
}

type forHearingsKey struct{}

// ForHearings says that the hearings of a periodic kind that are fetched under a context only have to show each
// pause of over series.SparseStep, and where the farm was deaf. The stretch may then lack any late sample, and most others.
func ForHearings(ctx context.Context) context.Context {
	return context.WithValue(ctx, forHearingsKey{}, true)
}

func isForHearings(ctx context.Context) bool {
	return ctx.Value(forHearingsKey{}) != nil
}
