package hq_test

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// 50 rows of 400 kB, each tested and set, are more than the archive takes at once.
func TestAlertsWithManyNotesAreStored(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, rule := r.farm(1), r.rule("read nacelle temp | alert if above 70")
		f.connect(r.any(), records.Hello{})
		var alerts []records.Alert
		var actions []records.Action
		for i := range 50 {
			a := *r.alert(rule, 1, 1, sample.Now()-sample.Time(i)).Alert
			for range 50 {
				a.Remarks = append(a.Remarks, records.Action{Ack: records.Ack{Note: strings.Repeat("note", 2000)}})
			}
			alerts, actions = append(alerts, a), append(actions, records.Action{Alert: a.ID(), Ack: records.Ack{By: "ann", At: sample.Now()}})
		}
		f.send(records.Up{Alerts: alerts})
		for i := range alerts {
			alerts[i].Rev++
		}
		f.send(records.Up{Alerts: alerts})
		r.check(r.any().Act(r.Context(), 1, actions))
		f.wait(5 * time.Minute)
		for i := range alerts {
			a, err := r.any().Alert(r.Context(), alerts[i].ID())
			if r.check(err); a.Rev != 1 || a.Ack == nil || a.State != records.Partial {
				r.Fatalf("alert %d is %s at rev %d, acknowledged by %v", i, a.State, a.Rev, a.Ack)
			}
		}
	})
}
