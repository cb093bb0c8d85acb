package opcua_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

const sensors = `name,unit,hz,on change,node
counter,,50,yes,nsu=urn:example:turbine;s=Counter
door,,1,yes,ns=2;s=Door
oil,°C,10,yes,ns=2;s=Oil_Temp
serial,,1,yes,ns=2;s=Serial
broken,,1,yes,ns=2;s=Broken
doubtful,,1,yes,ns=2;s=Doubtful
absent,,1,yes,ns=2;s=Absent
`

func newClient(t *testing.T, login string) *opcua.Client {
	c := &opcua.Client{Folder: t.TempDir()}
	must.Do(os.WriteFile(filepath.Join(c.Folder, "login.toml"), []byte(login), 0o600))
	return c
}

// breaker passes connections on to a server. Once it is armed, it swallows the server's next answer and hangs up.
type breaker struct {
	net.Listener
	armed atomic.Bool
}

func newBreaker(t *testing.T, server string) *breaker {
	b := &breaker{Listener: must.Get(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { b.Close() })
	go func() {
		for client, err := b.Accept(); err == nil; client, err = b.Accept() {
			if behind, err := net.Dial("tcp", server); err == nil {
				go func() { _, _ = io.Copy(behind, client) }()
				go b.pass(client, behind)
			}
		}
	}()
	return b
}

func (b *breaker) pass(client, server net.Conn) {
	defer client.Close()
	defer server.Close()
	answer := make([]byte, 1<<16)
	for n, err := server.Read(answer); err == nil && !b.armed.Swap(false); n, err = server.Read(answer) {
		_, _ = client.Write(answer[:n])
	}
}

func TestNodeOPCUA(t *testing.T) {
	t.Parallel()
	client, forgetful, anonymous := newClient(t, peers.Login), newClient(t, "user = 'reader'\npassword = 'secret'"), newClient(t, "")
	var trusted [][]byte
	for _, c := range []*opcua.Client{client, forgetful, anonymous} {
		trusted = append(trusted, must.Get(c.Identity()).Certificate)
	}
	server := peers.OPCUA(t, peers.FreeHost(t), trusted...)
	device := directtest.Device(sensors, "opc.tcp://"+server.Host, server.Fingerprint)

	t.Run("each refusal says what to do", func(t *testing.T) {
		for _, c := range []struct {
			client            *opcua.Client
			certificate, want string
		}{
			{client, "", device.Certificates[0]},
			{client, strings.Repeat("0", 64), "not trusted"},
			{client, "unsecured", "give its certificate"},
			{newClient(t, peers.Login), server.Fingerprint, "client.der"},
			{forgetful, server.Fingerprint, "refuses the user or the password"},
			{anonymous, server.Fingerprint, "needs a user and a password"},
			{newClient(t, "password = secret"), server.Fingerprint, "login.toml, line 1"},
		} {
			line := directtest.Connect(t, c.client.Subscribe, directtest.Device(sensors, "opc.tcp://"+server.Host, c.certificate))
			line.Await(c.want, func(g *directtest.Got) bool {
				return strings.Contains(fmt.Sprint(g.Err), c.want) && !strings.Contains(g.Err.Error(), "secret") && len(g.Readings) == 0
			})
		}
	})

	t.Run("a bad node costs only itself", func(t *testing.T) {
		directtest.Connect(t, client.Subscribe, device).Await("values and warnings", func(g *directtest.Got) bool {
			lacks := func(text string) bool { return !strings.Contains(g.Warnings, text) }
			return g.Last("door", "oil", "serial", "broken", "doubtful", "absent") == "1 61.5 NaN(bad) 3(bad) -4(uncertain) none" &&
				!slices.ContainsFunc([]string{"absent (ns=2;s=Absent: BadNodeIDUnknown)", "oil (every 500 ms, not 100)", "serial (its value is not one number"}, lacks)
		})
	})

	t.Run("a broken connection loses nothing", func(t *testing.T) {
		breaker := newBreaker(t, server.Host)
		line := directtest.Connect(t, client.Subscribe, directtest.Device(sensors, "opc.tcp://"+breaker.Addr().String(), server.Fingerprint))
		for had, isLast := 0, false; !isLast; breaker.armed.Store(!isLast) {
			isLast = slices.Contains(server.Requests(), "RepublishRequest")
			line.Await("more counts", func(g *directtest.Got) bool { return len(g.Readings["counter"]) > had+5 })
			line.Look(func(g *directtest.Got) { had = len(g.Readings["counter"]) })
		}
		line.Look(func(g *directtest.Got) {
			for i, r := range g.Readings["counter"] {
				if r.Value != g.Readings["counter"][0].Value+float64(i) || g.Interruptions == 0 {
					t.Fatalf("after %d interruptions: %v", g.Interruptions, g.Readings["counter"][max(0, i-2):])
				}
			}
		})
	})

	t.Run("an import needs no new session", func(t *testing.T) {
		way := newBreaker(t, server.Host)
		var lines []*directtest.Line
		for _, sheet := range []string{
			strings.Replace(sensors, "door,,1,yes,ns=2;s=Door\n", "", 1),
			strings.Replace(sensors, "counter,", "sampled,,50,yes,ns=2;s=Sampled\ncounter,", 1),
			sensors,
		} {
			lines = append(lines, directtest.Connect(t, client.Subscribe, directtest.Device(sheet, "opc.tcp://"+way.Addr().String(), server.Fingerprint)))
			lines[len(lines)-1].Await("its values", func(g *directtest.Got) bool {
				return len(g.Readings["counter"]) > 20 && g.Last("oil") == "61.5" && (len(lines) == 1 || g.Last("door") == "1")
			})
			way.Close()
		}
		var last float64
		for i, line := range lines {
			line.Look(func(g *directtest.Got) {
				counts := g.Readings["counter"]
				if i > 0 && counts[0].Value > last || counts[len(counts)-1].Value-counts[0].Value != float64(len(counts)-1) {
					t.Errorf("after %v, connection %d has %v", last, i, counts)
				}
				last = counts[len(counts)-1].Value
			})
		}
	})

	t.Run("browsing drafts a sheet that can be imported", func(t *testing.T) {
		sheet, leftOut := catalog.Draft(must.Get(client.Browse(t.Context(), device.Address, device.Certificates, "i=85")))
		cat := must.Get(catalog.InRows(bytes.NewReader(sheet), 1, 1))
		if len(cat.Kinds) != 6 || leftOut != nil || !bytes.Contains(sheet, []byte("\nOil Temp,nacelle,1,°C,2,-50,200,,,,,yes,,,,,nsu=urn:example:turbine;s=Oil_Temp,")) {
			t.Errorf("it left out %v, and gave\n%s", leftOut, sheet)
		}
	})
}
