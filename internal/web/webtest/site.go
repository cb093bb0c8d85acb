package webtest

import (
	"net"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Token is the set-up token of every Site.
const Token = "wsnap_FORTESTSONLY"

// Site is a server on loopback, and an admin's client of it.
type Site struct {
	*client.API
	Server *web.Server
	URL    string
}

// Serve serves a Backend until the test ends: as headquarters, unless o.Farm is set. o.Backend may wrap it.
func Serve(t testing.TB, b *Backend, o web.Options) *Site {
	t.Helper()
	var err error
	if o.Listener == nil {
		if o.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	wrapped := o.Backend
	o.Backend, o.Node = b, settings.Node{Name: "hq1", Data: t.TempDir()}
	if o.Farm != 0 {
		o.Node.Name, o.Backend = "e1", struct {
			model.Backend
			model.Injector
			model.Timekeeper
		}{b, b, b}
	}
	if wrapped != nil {
		o.Backend = wrapped
	}
	if err := access.WriteSetup(o.Node.Data, Token); err != nil {
		t.Fatal(err)
	}
	site := &Site{URL: "http://" + o.Listener.Addr().String()}
	if site.Server, err = web.Start(o); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { site.Server.Close() })
	site.API = Client(t, Token, site.URL)
	return site
}

// Client returns a client that is closed when the test ends.
func Client(t testing.TB, token string, addresses ...string) *client.API {
	t.Helper()
	c, err := client.NewAPI(client.APIOptions{Addresses: addresses, Token: token})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// Epoch is a time for alerts. As nanoseconds, it is not a float64.
const Epoch = 1_800_000_000*sample.Second + 1

// Storm returns alerts of a rule that reads kind 0, from Epoch on, 50 µs apart.
func Storm(rule api.Rule, snapshot string, count int) []model.Alert {
	alerts := make([]model.Alert, count)
	for i := range alerts {
		at := Epoch + sample.Time(i)*sample.Millisecond/20
		alerts[i].Alert = records.Alert{
			Farm: 1, Rule: rule.ID, Version: rule.Version, Key: plan.Key{Turbine: 1 + i%90, Sensor: 1 + i/90%6},
			Severity: plan.Alert, Time: at, Raised: at + sample.Millisecond, Value: 96.2, Snapshot: snapshot,
		}
	}
	return alerts
}
