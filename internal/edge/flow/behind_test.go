package flow

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// What a task last saw of a turbine is as old as the task is behind, and the turbine may have been cut off since.
func TestARuleThatWaitsForAFarmsBacklogWatchesNothing(t *testing.T) {
	for _, rule := range []string{hot, meanOf20s} {
		story(t, rule, func(f *farm) {
			watches := func(when, want string) {
				if got := fmt.Sprint(len(f.blind()[""])); got != want {
					f.t.Errorf("%s, %q watches %s turbines, want %s: %v", when, rule, got, want, f.blind())
				}
			}
			f.runUntil(200)
			f.runner.SetUnread(mesh.Unread{2: {Kinds: sample.KindsOf(edgetest.NacelleTemp), From: f.at(100)}})
			watches("with a backlog beside live samples", "2")
			f.inject(faults{noPushes: true})
			f.runUntil(210)
			watches("10 s behind", "0")
			f.runner.SetUnread(nil)
			watches("with gateways that are only slow", "2")
		})
	}
}
