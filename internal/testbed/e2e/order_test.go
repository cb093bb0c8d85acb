//go:build linux

package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The gateway sends nothing after the first message of its second run, so only its declared order can show the step.
func TestOneMessageProvesAStepBackIfTheOrderIsDeclared(t *testing.T) {
	long(t)
	fleet := launch.Default()
	fleet.Edges, fleet.Wiring, fleet.Link.Off = 3, sim.Site, true
	layout := must.Get(launch.Prepare(t.TempDir(), fleet))
	t.Cleanup(layout.Release)
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	hq, edges := must.Get(layout.API(layout.Find(launch.HQ, 0)...)), layout.Find(launch.Edge, 1)
	must.Do(hq.WaitReady(t.Context()))
	must.Get(hq.ImportCatalog(t.Context(), api.CatalogImport{Sensors: []byte("name,unit,hz\npower,kW,10\n"), Layout: []byte("farm,turbine\n1,1\n")}))
	token := must.Get(hq.AddToken(t.Context(), api.Token{Name: "scada", Role: api.Gateway, Farm: 1}))
	must.Get(hq.ChangeGateway(t.Context(), api.GatewayRecord{Farm: 1, Name: "scada", Order: api.OrderOldestFirst}))
	must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: "read power | alert if above 1000"}))
	must.Do(layout.AwaitConfig(t.Context()))

	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must.Get(layout.Profile(edges...).Options()).RootCAs}}
	defer transport.CloseIdleConnections()
	next := time.Now()
	flush := func(power int, ahead time.Duration) {
		var lines []byte
		for time.Sleep(time.Second); next.Before(time.Now()); next = next.Add(100 * time.Millisecond) {
			lines = fmt.Appendf(lines, "scada,turbine=1 power=%d %d\n", power, next.Add(ahead).UnixNano())
		}
		eventually(t, "an edge to take a message", func() bool {
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+edges[0].Influx.Dial+"/write", bytes.NewReader(lines)))
			request.Header.Set("Authorization", "Token "+token.Secret)
			answer, err := transport.RoundTrip(request)
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusNoContent
		})
	}
	for power := range 20 {
		flush(power, 0)
	}
	fault := next
	flush(2000, -10*time.Second)
	sent, farm := time.Now(), must.Get(layout.API(edges...))
	eventually(t, "an alert at its true time", func() bool {
		alerts, err := farm.Alerts(t.Context(), client.AlertSearch{})
		return err == nil && slices.ContainsFunc(alerts, func(a api.Alert) bool {
			return time.Unix(0, int64(a.Time)).After(fault.Add(-2 * time.Second))
		})
	})
	t.Logf("it came %v after its message", time.Since(sent))
}
