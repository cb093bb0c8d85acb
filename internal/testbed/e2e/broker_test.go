//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/peers"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestMosquittoHasEachTurbinesStateFromHeadquartersAndFromAFarm(t *testing.T) {
	long(t)
	broker, fleet := peers.Mosquitto(t), launch.Default()
	fleet.HQ = 3
	layout := must.Get(launch.Prepare(t.TempDir(), fleet))
	for _, edge := range layout.Find(launch.Edge, 1) {
		file := layout.Path(edge, "settings.toml")
		must.Do(os.WriteFile(file, fmt.Appendf(must.Get(os.ReadFile(file)), "\n[[receivers]]\nurl = %q\n", broker.URL), 0o600))
	}
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	must.Do(cluster.LoadCatalog(t.Context()))
	must.Do(cluster.AwaitConfig(t.Context()))
	must.Do(cluster.StartGenerators())
	must.Do(cluster.AwaitData(t.Context()))
	hq, scada := must.Get(layout.API(layout.Find(launch.HQ, 0)...)), broker.Subscribe()
	must.Get(hq.AddWebhook(t.Context(), api.Webhook{Name: "SCADA", URL: broker.URL}))

	const atHQ, atFarm = "windsnap/hq", "windsnap/farm-1"
	shows := func(turbine int, want string, prefixes ...string) (state api.TurbineState) {
		t.Helper()
		for _, prefix := range prefixes {
			eventually(t, fmt.Sprintf("turbine %d to be %s under %s", turbine, want, prefix), func() bool {
				last := scada.Last()
				state = api.TurbineState{}
				_ = json.Unmarshal([]byte(last[fmt.Sprint(prefix, "/farms/1/turbines/", turbine)]), &state) // It may not be there yet.
				return last[prefix+"/status"] == "online" && fmt.Sprint(state.State, " ", state.Unacked, " ", state.Watched) == want
			})
		}
		return state
	}
	hears := func(topic string) {
		t.Helper()
		eventually(t, "a message on "+topic, func() bool { return scada.Last()[topic] != "" })
	}
	shows(1, "unwatched 0 no", atHQ, atFarm)
	must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: story.GearboxRule + " | clear manually", Confirm: true}))
	shows(1, "ok 0 yes", atHQ, atFarm)
	must.Do(cluster.Do("overheat 1 1"))
	state := shows(1, "alert 1 yes", atFarm, atHQ)
	hears(atHQ + "/events/alert_raised")
	must.Get(hq.Acknowledge(t.Context(), api.Action{Alerts: []string{state.Alerts[0].ID}}))
	shows(1, "alert 0 yes", atHQ, atFarm)

	machines := must.Get(hq.Fleet(t.Context())).HQ
	before := len(scada.All())
	must.Do(cluster.Do("kill " + machines[slices.IndexFunc(machines, func(m api.Machine) bool { return m.Leader })].Name))
	eventually(t, "the will", func() bool { return slices.Contains(scada.All()[before:], atHQ+"/status offline") })
	shows(1, "alert 0 yes", atHQ)

	must.Do(cluster.Do("link-down 1"))
	shows(2, "unknown 0 unknown", atHQ)
	must.Do(cluster.Do("kill f1-edge-1"))
	must.Do(cluster.Do("overheat 1 2"))
	shows(2, "alert 1 yes", atFarm)
	hears(atFarm + "/events/alert_raised")
	must.Do(cluster.Do("kill f1-edge-2"))
	shows(3, "unknown 0 unknown", atFarm)
	must.Do(cluster.Do("kill f1-edge-3"))
	eventually(t, "the farm's will", func() bool { return scada.Last()[atFarm+"/status"] == "offline" })
}
