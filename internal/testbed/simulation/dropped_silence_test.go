package simulation

import "testing"

// The edges are parted, and the gateways go from one to the next. So each edge has pauses that only another can disprove,
// and that for longer than its log keeps what nothing asks for.
func TestAPartingLeavesNoFalseSilenceThoughTheHoldHasNoRoom(t *testing.T) {
	for name, outbox := range map[string]*int64{"an outbox": nil, "none": new(int64(0))} {
		t.Run(name, func(t *testing.T) {
			s := small(silent)
			s.holdMB, s.outboxMB = new(int64(0)), outbox
			s.part(5*second, 2*minute)
			play(t, s, nil, func(r *run) {
				if len(r.alerts) > 0 {
					r.Errorf("it has raised %s", r.describeListed())
				}
			})
		})
	}
}
