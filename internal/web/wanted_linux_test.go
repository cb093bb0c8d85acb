package web_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func shelfFor(reason string) string {
	return fmt.Sprintf(`{"farm": 1, "turbine": 1, "reason": %q, "until": %q}`, reason, api.Time(sample.Now()+sample.Hour))
}

// onlyTheWanted waits for the shelf that was not given up, and then for any other.
func onlyTheWanted(t *testing.T, b *webtest.Backend) {
	for len(b.Shelves()) == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
	if got := b.Shelves(); len(got) != 1 || got[0].Reason != "wanted" {
		t.Errorf("there are %d shelves, and the first is %+v", len(got), got[0])
	}
}

// asleep accepts nothing until it is woken.
type asleep struct {
	net.Listener
	awake chan struct{}
}

func (l asleep) Accept() (net.Conn, error) {
	<-l.awake
	return l.Listener.Accept()
}

func TestAPlainRequestThatWasGivenUpIsNotCarriedOut(t *testing.T) {
	b, listener := webtest.NewBackend(catalog.Reference(1, 1)), asleep{must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})}
	site := webtest.Serve(t, b, web.Options{Listener: listener})
	wake := sync.OnceFunc(func() { close(listener.awake) })
	defer wake()
	send := func(reason string) net.Conn {
		req := must.Get(http.NewRequest(http.MethodPost, site.URL+api.Prefix+"/shelves", strings.NewReader(shelfFor(reason))))
		req.Header.Set("Authorization", "Bearer "+webtest.Token)
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		must.Do(req.Write(conn))
		return conn
	}
	for range 20 {
		must.Do(send("given up").Close())
	}
	defer send("wanted").Close()
	wake()
	onlyTheWanted(t, b)
}

func TestARequestThatWasCancelledOverHTTP2IsNotCarriedOut(t *testing.T) {
	b, listener := webtest.NewBackend(catalog.Reference(1, 1)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	o := web.Options{Backend: b, Node: settings.Node{Data: t.TempDir()}, Listener: public{listener}}
	o.Creds = must.Get(must.Get(trust.NewAuthority()).Issue(trust.Identity{Role: trust.HQ, Name: "hq1"}, "127.0.0.1"))
	must.Do(access.WriteSetup(o.Node.Data, webtest.Token))
	defer must.Get(web.Start(o)).Close()

	// All comes in one record, as a machine that wakes would find it. Other frames lie before the cancelling one.
	waiting := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(waiting, nil)
	post := func(stream uint32, reason string) {
		var head bytes.Buffer
		fields := hpack.NewEncoder(&head)
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "hq"}, {":path", api.Prefix + "/shelves"}, {"authorization", "Bearer " + webtest.Token}} {
			must.Do(fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true}))
		}
		must.Do(frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: head.Bytes(), EndHeaders: true}))
		must.Do(frames.WriteData(stream, true, []byte(shelfFor(reason))))
	}
	must.Do(frames.WriteSettings())
	post(1, "given up")
	for range 1000 {
		must.Do(frames.WriteWindowUpdate(0, 1))
	}
	must.Do(frames.WriteRSTStream(1, http2.ErrCodeCancel))
	post(3, "wanted")
	config := &tls.Config{RootCAs: o.Creds.Pool(), NextProtos: []string{"h2"}, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}
	conn := must.Get(tls.Dial("tcp", listener.Addr().String(), config))
	defer conn.Close()
	must.Get(conn.Write(waiting.Bytes()))
	onlyTheWanted(t, b)
}

func TestAChangeIsNotBegunAfterItsDeadline(t *testing.T) {
	b, site := headquarters(t)
	for before, want := range map[string]int{
		api.Time(sample.Now() - 1).String():           http.StatusPreconditionFailed,
		api.Time(sample.Now() + sample.Hour).String(): http.StatusOK,
		"soon": http.StatusBadRequest,
	} {
		req, answer := httptest.NewRequest(http.MethodPost, api.Prefix+"/shelves", strings.NewReader(shelfFor(before))), httptest.NewRecorder()
		req.Header.Set("Authorization", "Bearer "+webtest.Token)
		req.Header.Set(api.BeforeHeader, before)
		site.Server.Handler().ServeHTTP(answer, req)
		equal(t, before, answer.Code, want)
	}
	equal(t, "shelves", len(b.Shelves()), 1)
}
