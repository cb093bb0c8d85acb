//go:build linux

package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// ailing gives a turbine's readings at some seconds from the start of the faults.
// Each has one fault, and looks to a simpler rule as if it had another.
func ailing(turbine int, at float64) string {
	speed, volts, hz, wind, share := 15.0, 690.0, 4.0, 8+3*math.Sin(at), 1.0
	if at >= 0 {
		switch turbine {
		case 1:
			speed, wind = 18, wind/2+2
			if at < 0.2 {
				volts = 100
			}
		case 2:
			speed, hz = 18, 1.5
		case 3:
			share = 0.7
		}
	}
	return fmt.Sprintf("rotor_speed=%v,grid_voltage=%v,tower_vibration=%.4f,wind_speed=%.3f,power=%.2f", speed, volts, math.Sin(2*math.Pi*hz*at), wind, share*200*(wind-3))
}

// sendLines sends three turbines' readings at 20 Hz, to whichever edge takes them.
func sendLines(ctx context.Context, layout *launch.Layout, token string, faults time.Time, readings func(turbine int, at float64) string) {
	edges := layout.Find(launch.Edge, 1)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must.Get(layout.Profile(edges...).Options()).RootCAs}}
	defer transport.CloseIdleConnections()
	var lines []byte
	for next, edge := time.Now().Truncate(time.Second), 0; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for ; next.Before(time.Now()); next = next.Add(50 * time.Millisecond) {
			for turbine := 1; turbine <= 3; turbine++ {
				lines = fmt.Appendf(lines, "scada,turbine=%d %s %d\n", turbine, readings(turbine, next.Sub(faults).Seconds()), next.UnixNano())
			}
		}
		request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+edges[edge].Influx.Dial+"/write", bytes.NewReader(lines)))
		request.Header.Set("Authorization", "Token "+token)
		if answer, err := transport.RoundTrip(request); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusNoContent {
			lines = nil
		} else {
			edge = (edge + 1) % len(edges)
		}
	}
}

func TestRulesOfEventsBandsAndCurvesFindTheirOwnFaults(t *testing.T) {
	long(t)
	rules := []string{
		"read rotor speed | only within 10s after grid voltage below 400 V | critical if above 17 rpm",
		"read tower vibration | band 1 to 2 Hz | rolling rms 2s | warn if above 0.3",
		"read power | rolling mean 5s | compare with power curve in % | warn if below -10 for 2s",
	}
	fleet := launch.Default()
	fleet.Edges, fleet.Wiring, fleet.Link.Off = 3, sim.Site, true
	layout := must.Get(launch.Prepare(t.TempDir(), fleet))
	t.Cleanup(layout.Release)
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	hq := must.Get(layout.API(layout.Find(launch.HQ, 0)...))
	must.Do(hq.WaitReady(t.Context()))
	must.Get(hq.ImportCatalog(t.Context(), api.CatalogImport{
		Sensors: []byte("name,unit,hz\nrotor speed,rpm,20\ngrid voltage,V,20\ntower vibration,g,20\nwind speed,m/s,20\npower,kW,20\n"),
		Layout:  []byte("farm,turbine,power curve\n1,1,3=0; 13=2000\n1,2\n1,3\n"),
	}))
	token := must.Get(hq.AddToken(t.Context(), api.Token{Name: "scada", Role: api.Gateway, Farm: 1}))
	for _, text := range rules {
		must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: text}))
	}
	must.Do(layout.AwaitConfig(t.Context()))
	var gateway sync.WaitGroup
	t.Cleanup(gateway.Wait)
	faults := time.Now().Add(50 * time.Second).Truncate(time.Second)
	gateway.Go(func() { sendLines(t.Context(), layout, token.Secret, faults, ailing) })
	time.Sleep(time.Until(faults) + time.Second)
	must.Do(cluster.Do("kill f1-edge-2"))

	var alerts []api.Alert
	eventually(t, "three complete records", func() bool {
		alerts, _ = hq.Alerts(t.Context(), client.AlertSearch{})
		return len(alerts) >= len(rules) && !slices.ContainsFunc(alerts, func(a api.Alert) bool { return a.State != api.Complete })
	})
	var found [][2]int
	for _, a := range alerts {
		found = append(found, [2]int{a.Rule, a.Turbine})
	}
	slices.SortFunc(found, func(a, b [2]int) int { return a[0] - b[0] })
	if !slices.Equal(found, [][2]int{{1, 1}, {2, 2}, {3, 3}}) {
		t.Errorf("the rules and turbines that alerted are %v", found)
	}
}
