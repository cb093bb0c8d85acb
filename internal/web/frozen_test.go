package web_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// frozenFor makes a change at a machine that is frozen until its sender has given up, and then wakes it.
func frozenFor(t *testing.T, site *webtest.Site, change func(context.Context, *client.API) error) error {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	failed := make(chan error)
	go func() { failed <- change(ctx, webtest.Client(t, webtest.Token, "http://"+listener.Addr().String())) }()
	conn := must.Get(listener.Accept())
	defer conn.Close()
	var waiting bytes.Buffer // What the kernel keeps for it.
	must.Get(http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &waiting))))
	giveUp()
	err := <-failed
	_, _ = io.Copy(&waiting, conn) // It may end with a reset.
	site.Server.Handler().ServeHTTP(httptest.NewRecorder(), must.Get(http.ReadRequest(bufio.NewReader(&waiting))))
	return err
}

func TestAFrozenMachineDoesNotCarryOutWhatWasGivenUp(t *testing.T) {
	b, site := headquarters(t)
	a := stormAt(t, site, 1)[0]
	b.Put(a)
	id := a.ID().String()
	for _, change := range []func(context.Context, *client.API) error{
		func(ctx context.Context, c *client.API) error {
			return errOf(c.Clear(ctx, api.Action{Alerts: []string{id}}))
		},
		func(ctx context.Context, c *client.API) error {
			return errOf(c.Review(ctx, a.Snapshot, api.ReviewRequest{Hold: new(true)}))
		},
	} {
		if err := frozenFor(t, site, change); err == nil || strings.Contains(err.Error(), "may still take effect") {
			t.Errorf("got %v", err)
		}
	}
	if got := must.Get(site.Alert(t.Context(), id)); !got.Active || got.Review != nil {
		t.Errorf("the alert has become %+v", got)
	}

	shelf := must.Get(site.Shelve(t.Context(), api.Shelf{Rule: a.Rule, Reason: "crew at work", Until: api.Time(sample.Now() + sample.Hour)}))
	if frozenFor(t, site, func(ctx context.Context, c *client.API) error { return c.Unshelve(ctx, shelf.ID) }) == nil {
		t.Error("it reported a success")
	}
	equal(t, "the shelf's end", must.Get(site.Shelves(t.Context()))[0].Until, shelf.Until)
}
