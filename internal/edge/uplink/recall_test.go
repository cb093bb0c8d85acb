package uplink

import (
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// tape is a connection that keeps what is sent.
type tape struct {
	satlink.Conn
	sent chan records.Up
}

func (c tape) Send(message []byte, _ satlink.Class, _ int64) error {
	var up records.Up
	err := records.Unmarshal(message, &up)
	c.sent <- up
	return err
}

func TestHeadquartersHearsWhatTheLedgerHasAndLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, state: state.New(1)}
		var ids []records.AlertID
		for rule := range 3 {
			a := &state.Alert{Alert: records.Alert{Farm: 1, Rule: rule, Rev: 2, Snapshot: "s1"}}
			r.state.Alerts[a.ID()], ids = a, append(ids, a.ID())
		}
		same, later, asked := ids[0], ids[1], ids[2]
		conn, work := tape{sent: make(chan records.Up, 8)}, &errgroup.Group{}
		New(Options{Farm: r}).newSession(conn, work).recall(t.Context(), &records.Down{
			Doubted: map[records.AlertID]int{same: 2, later: 1, 7: 0}, Unknown: []records.AlertID{asked, 8},
			Actions: []records.Action{{Alert: same}, {Alert: 9}},
		})
		if err := work.Wait(); err != nil {
			t.Fatal(err)
		}
		close(conn.sent)
		var resent, forgotten []records.AlertID
		for up := range conn.sent {
			for i := range up.Alerts {
				resent = append(resent, up.Alerts[i].ID())
			}
			forgotten = append(forgotten, up.Forgotten...)
		}
		if !slices.Equal(resent, []records.AlertID{later, asked}) || !slices.Equal(forgotten, []records.AlertID{7, 8, 9}) {
			t.Errorf("it sent %v again, and has forgotten %v", resent, forgotten)
		}
	})
}

func TestARelayCountsThoughAnEarlierConnectionsClockWasAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, state: state.New(1)}
		r.state.Config, r.state.RelayAt = &records.Config{Catalog: catalog.Reference(1, 1)}, sample.Now()+sample.Hour
		s := New(Options{Farm: r}).newSession(nil, nil)
		go func() { _ = s.tellLedger(t.Context()) }() // It ends with the test.
		for _, relay := range []records.Relay{{At: 2, Cuts: []records.Cut{{ID: "later"}}}, {At: 1, Cuts: []records.Cut{{ID: "overtaken"}}}} {
			s.take(&records.Down{Relay: &relay})
			synctest.Wait()
		}
		if _, has := r.state.Relayed["later"]; !has {
			t.Errorf("the farm has taken %v", r.state.Relayed)
		}
	})
}
