package web_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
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

// starting is a machine that waits for its ledger, and may have shown the alerts up to some time.
type starting struct {
	*counting
	shownThrough sample.Time
	isCaughtUp   atomic.Bool
}

func (s *starting) IsStarting() bool          { return !s.isCaughtUp.Load() }
func (s *starting) IsNew(a *model.Alert) bool { return a.Time > s.shownThrough }

func TestAMachineThatIsStartingSendsOnlyNewAlertsUntilItRestates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStormed(t, 1)
		old, fresh := s.storm[0], s.storm[0]
		old.Time, old.Snapshot, fresh.Time, fresh.Snapshot = old.Time+1, "", old.Time+2, ""
		machine := &starting{counting: s.counting, shownThrough: old.Time}
		node := settings.Node{Name: "edge", Data: t.TempDir()}
		must.Do(access.WriteSetup(node.Data, webtest.Token))
		s.server = must.Get(web.Start(web.Options{Backend: machine, Node: node}))
		feed := bufio.NewReader(s.get("/feed?cursor=elsewhere-1"))
		next := func() (events []string) {
			for {
				if data, ok := strings.CutPrefix(must.Get(feed.ReadString('\n')), "data: "); ok {
					var batch api.Batch
					must.Do(json.Unmarshal([]byte(data), &batch))
					for _, e := range batch.Events {
						events = append(events, fmt.Sprintf("%s %d %s", e.Type, sample.Time(e.Alert.Time)-s.storm[0].Time, e.Alert.State))
					}
					return events
				}
			}
		}
		s.Put(old, fresh)
		equal(t, "while it starts", strings.Join(next(), ", "), "raised 2 pending")
		old.Snapshot = "s1"
		s.Put(old)
		synctest.Wait()
		machine.isCaughtUp.Store(true)
		s.Feed().Break()
		equal(t, "after that", strings.Join(next(), ", "), "current 0 collecting, current 1 collecting, current 2 pending")
	})
}
