package uplink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestEditsThatComeWhileTheFarmIsBusyWithTheLastBecomeOne(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := &rig{state: state.New(1)}
			apply := func(c state.Command) {
				c.Now = sample.Now()
				r.Read(func(farm *state.State) { farm.Apply(farm.Index+1, &c) })
			}
			runsAfter := func(d time.Duration) (version int) {
				time.Sleep(d)
				r.Read(func(farm *state.State) { version = farm.Config.Version })
				return version
			}
			var rules []string
			for i := range 30 {
				rules = append(rules, fmt.Sprint("read nacelle temp | alert if above ", 50+i))
			}
			edge := edgetest.Live("a")
			apply(state.Command{View: &state.ViewChange{Edges: map[string]state.Member{"a": edge}}, Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, 90)}})
			large := edgetest.NextConfig(r.state, rules...)
			apply(state.Command{Config: large})
			waiver := &state.Progress{Edge: "a", As: r.state.View.Edges["a"], RoutingAt: r.state.RoutingAt}

			s := New(Options{Farm: r}).newSession(nil, nil)
			go func() { _ = s.tellLedger(t.Context()) }()
			for version := 3; version <= 5; version++ {
				s.take(&records.Down{Config: &records.Config{Version: version, Catalog: large.Catalog}})
				if got := runsAfter(time.Second); got != 2 {
					t.Fatalf("it has taken up version %d while it is busy with 2", got)
				}
			}
			wait := time.Duration(editPatience)
			if catchesUp {
				wait, waiver.Usual = time.Second, &state.Waiver{Through: sample.Now()}
				apply(state.Command{Progress: waiver})
			}
			if got := runsAfter(wait); got != 5 {
				t.Errorf("after %v it runs version %d", wait, got)
			}
		})
	}
}
