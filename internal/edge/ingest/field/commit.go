package field

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/log"
)

// commitPatience is how long a gateway waits for two disks before it is told to try elsewhere.
const commitPatience = 8 * time.Second

var (
	errNotKept = errors.New("the samples did not reach two disks in time: send them again, to any edge machine")
	errHungUp  = errors.New("the connection ended before the samples were on two disks, so they were not acknowledged")
)

// Commit returns when two disks have every sample that was not refused. It gives
// the refusals by rising place, and their number. After an error, send it all again.
func (w *Write) Commit(ctx context.Context) (problems []Problem, refused int, err error) {
	wait := w.Start(ctx)
	if err := wait(); err != nil {
		return nil, 0, err
	}
	problems, refused = w.Problems()
	return problems, refused, nil
}

// Problems gives the refusals by rising place, and their number.
func (w *Write) Problems() (problems []Problem, refused int) {
	for _, t := range w.refused {
		refused += t.n
	}
	byPlace := func(a, b Problem) int { return cmp.Compare(a.Place, b.Place) }
	return slices.SortedFunc(maps.Values(w.problems), byPlace), refused
}

// ProblemAt gives the first refusal at a place.
func (w *Write) ProblemAt(place int) (Problem, bool) {
	p, ok := w.problems[place]
	return p, ok
}

// Start is the first half of Commit: it hands the samples to the farm, so that the next write
// may follow them. Call wait once. Nothing may be acknowledged until that has returned nil.
func (w *Write) Start(ctx context.Context) (wait func() error) {
	ctx, cancel := context.WithTimeoutCause(ctx, commitPatience, errNotKept)
	entries, afterwards := w.prepare(ctx)
	sampled := len(entries)
	entries, afterwards = append(entries, w.parking.entries...), append(afterwards, w.parking.kept...)
	kept, paced := make(chan struct{}, len(entries)), w.Paced || w.place.IsPaced()
	var err error
	for i := 0; i < len(entries) && err == nil; i++ {
		entries[i].Paced, entries[i].Unawaited, entries[i].Twin = paced, w.Unawaited, i < sampled && w.declared.IsTwin
		entries[i].InOrder, entries[i].Final = w.declared.Order == api.OrderOldestFirst, w.declared.Order == api.OrderNeverCorrects
		err = w.in.Sink.Add(ctx, w.who.Name, entries[i], func() { kept <- struct{}{} })
	}
	w.place.Leave(entries[:sampled]...)
	afterwards = append(afterwards, w.Caller.Bring(entries[:sampled]...))
	if err == nil && w.in.Counters != nil {
		w.in.Counters.FieldSamples.Add(int64(w.samples))
	}
	return func() error {
		defer cancel()
		w.noteStayed()
		if err == nil {
			err = awaitAll(ctx, kept)
		}
		if errors.Is(err, context.Canceled) {
			err = errHungUp
		}
		if err != nil {
			w.in.Refused(w.protocol, w.who.Name, NotReady, 1, err.Error())
			return err
		}
		for _, noteKept := range afterwards {
			noteKept()
		}
		for what, t := range w.refused {
			what.Protocol, what.Gateway = w.protocol, w.who.Name
			w.in.refused(what, t.n, t.example)
		}
		return nil
	}
}

// prepare turns the parts into entries, and gives what to call once they are kept.
func (w *Write) prepare(ctx context.Context) (entries []log.Entry, afterwards []func()) {
	for _, p := range w.parts {
		more, noteKept := w.in.turbine(p.entry.ID).prepare(ctx, w, p)
		w.arriveByFarmTime(ctx, more)
		entries = append(entries, more...)
		afterwards = append(afterwards, noteKept)
		w.in.parts.Put(p)
	}
	w.parts = nil
	return entries, afterwards
}

// awaitAll takes as many signals as kept has room for. If all have come, it doesn't matter that ctx has ended.
func awaitAll(ctx context.Context, kept chan struct{}) error {
	for left := cap(kept); left > 0; left-- {
		select {
		case <-kept:
		case <-ctx.Done():
			if len(kept) == left {
				return nil
			}
			return context.Cause(ctx)
		}
	}
	return nil
}
