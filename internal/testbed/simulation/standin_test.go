package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// away is a fault of an edge from one time to another, in milliseconds.
func away(kind faultKind, machine int, from, to sample.Time) fault {
	return fault{kind: kind, at: from * milli, length: (to - from) * milli, farm: 1, machine: machine}
}

// Edges that return meet each other before they meet the rest. A home among them finds a request
// waiting, and must not acknowledge it, since the home that stood in will never hear of it.
func TestAHomeThatReturnsAcknowledgesNothingBehindItsSuccessor(t *testing.T) {
	for name, faults := range map[string][]fault{
		"two of five":   {away(pause, 5, 20861, 25049), away(pause, 1, 20908, 25049)},
		"three of five": {away(pause, 2, 20170, 24533), away(pause, 3, 20399, 24533), away(pause, 4, 20472, 24532)},
	} {
		t.Run(name, func(t *testing.T) {
			hot := []sample.Time{22 * second}
			playField(t, fieldStory{
				edges: 5, faults: faults, roams: true, taps: []tap{{0, 1}}, hot: hot, alerts: 1,
			})
		})
	}
}

// Some turbines lose their home and both holders of their first component. With no quorum the
// ledger can't give their values back, so the gate stays open only through the other holders' notes.
func TestReportOnChangeOutlastsMostEdges(t *testing.T) {
	for _, kind := range []faultKind{pause, isolate, powerOff} {
		t.Run(string(kind), func(t *testing.T) {
			hot := []sample.Time{46 * second}
			playField(t, fieldStory{
				edges: 5, faults: losing(kind, 12*second, 2, 3, 4), taps: []tap{{0, 0}, {39900 * milli, 1}},
				hot: hot, alerts: 1,
			})
		})
	}
}
