package web_test

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

// An edge that has restarted answers for its alerts only once its ledger has caught up.
func TestARestatedAlertIsNotFollowedByItsPast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStormed(t, 1)
		committed := s.storm[0]
		committed.Time++
		pending := committed
		pending.Snapshot = ""
		s.beforeReading = func() { s.Put(pending, committed) }
		feed := bufio.NewReader(s.get("/feed?cursor=elsewhere-1"))

		var states []string
		for batch := (api.Batch{}); batch.Cursor == ""; {
			data, ok := strings.CutPrefix(must.Get(feed.ReadString('\n')), "data: ")
			if !ok {
				continue
			}
			batch = api.Batch{}
			must.Do(json.Unmarshal([]byte(data), &batch))
			for _, e := range batch.Events {
				if e.Alert.ID == committed.ID().String() {
					states = append(states, e.Type+" "+e.Alert.State)
				}
			}
		}
		equal(t, "events", strings.Join(states, ", "), "raised pending, assigned collecting, current collecting")
	})
}
