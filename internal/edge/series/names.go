package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Name returns the notice that a client's message with some name was given a time.
func Name(client, name uint32, given sample.Time) Reading {
	return Reading{Time: given, Gateway: client, Value: float64(name), Mode: Named}
}

// Release returns the notice that a client has had the answer to the message with a given time, and so to all before it.
func Release(client uint32, given, now sample.Time) Reading {
	return Reading{Time: now, Gateway: client, Value: float64(now - given), Mode: Released}
}

// Names is what one client's Named and Released notices say.
type Names struct {
	Times    map[uint32]sample.Time // Of the last message with each name.
	Released sample.Time            // Messages up to this time won't be sent again.
}

// NamesIn reads a client's notices among the readings of a kind.
func NamesIn(entries []log.Entry, kind sample.KindID, client uint32) Names {
	names := Names{Times: map[uint32]sample.Time{}}
	for i := range entries {
		for r := range readingsOf(&entries[i], kind) {
			switch {
			case r.Gateway != client:
			case r.Mode == Named:
				names.Times[uint32(r.Value)] = max(names.Times[uint32(r.Value)], r.Time)
			case r.Mode == Released:
				names.Released = max(names.Released, r.Time-sample.Time(r.Value))
			}
		}
	}
	return names
}

// NamedIn returns a client's Named notices, in order of arrival.
func NamedIn(entries []log.Entry, kind sample.KindID, client uint32) (named []Reading) {
	for _, e := range distinct(entries, kind, isNews) {
		for r := range readingsOf(e, kind) {
			if r.Mode == Named && r.Gateway == client {
				named = append(named, *r)
			}
		}
	}
	return named
}
