//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestAFarmThatIsCutOffTellsItsOwnReceiver(t *testing.T) {
	long(t)
	var mu sync.Mutex
	var told []int
	siren := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m api.Delivery
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil || !strings.Contains(m.Text, "from the farm itself") {
			t.Errorf("it got %+v, %v", m, err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range m.Alerts {
			told = append(told, a.Turbine)
		}
	}))
	t.Cleanup(siren.Close)
	layout := must.Get(launch.Prepare(t.TempDir(), launch.Default()))
	for _, edge := range layout.Find(launch.Edge, 1) {
		file := layout.Path(edge, "settings.toml")
		must.Do(os.WriteFile(file, fmt.Appendf(must.Get(os.ReadFile(file)), "\n[[receivers]]\nurl = %q\n", siren.URL), 0o600))
	}
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	must.Do(cluster.LoadCatalog(t.Context()))
	must.Do(cluster.AwaitConfig(t.Context()))
	must.Do(cluster.StartGenerators())
	must.Do(cluster.AwaitData(t.Context()))
	must.Get(must.Get(layout.API(layout.Find(launch.HQ, 0)...)).AddRule(t.Context(), api.RuleRequest{Text: story.GearboxRule, Confirm: true}))
	must.Do(layout.AwaitConfig(t.Context()))
	for i, fault := range []string{"link-down 1", "kill f1-edge-1"} {
		must.Do(cluster.Do(fault))
		must.Do(cluster.Do(fmt.Sprint("overheat 1 ", i+1)))
		eventually(t, "a message after "+fault, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return slices.Contains(told, i+1)
		})
	}
}
