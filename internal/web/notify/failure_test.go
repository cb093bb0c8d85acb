package notify

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestOnlyAdminsGetWhatAReceiverSays(t *testing.T) {
	for _, answer := range []string{
		"HTTP/1.0 404 No\r\n\r\nCannot POST %s", "HTTP/1.0 400 No\r\n\r\n%s", "HTTP/1.0 429 No\r\nRetry-After: 5\r\n\r\n%s", "POST %s HTTP/1.1\r\n\r\n",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				fmt.Fprintf(conn, answer, "words"+r.URL.RequestURI()+"+"+r.URL.Query().Get("sig")+"+"+r.Header.Get("Authorization")[6:])
				conn.Close()
			}
		}))
		err := NewSender(nil, nil).Send(t.Context(), model.Webhook{URL: strings.Replace(server.URL, "//", "//me:s3cret@", 1) + "/hooks/s3cret-1?v=1&sig=s3cret%2F2"}, []byte("{}"))
		if server.Close(); err == nil || strings.Contains(err.Error()+ForAdmins(err), "s3cret") || strings.Contains(err.Error(), "words") || !strings.Contains(ForAdmins(err), "words…?…+…+…") {
			t.Errorf("%q gives the error %q, and admins get %q", answer, err, ForAdmins(err))
		}
	}
}

func TestAHeadersValueIsSentAndNeverComesBackInARefusal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		fmt.Fprintf(w, "%80s bad token %s", r.Header.Get("Authorization")[:6], strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	}))
	defer server.Close()
	hook := model.Webhook{URL: server.URL, Headers: map[string]string{"Authorization": "Bearer s3cret-that-is-long"}}
	if said := ForAdmins(NewSender(nil, nil).Send(t.Context(), hook, []byte("{}"))); !strings.Contains(said, "Bearer bad") || strings.Contains(said, "s3") {
		t.Errorf("admins get %q", said)
	}
}

func TestAReceiverThatIsSilentOrGoneIsSaidToBeInPlainWords(t *testing.T) {
	ctx, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	server := httptest.NewServer(nil)
	hook, sender := model.Webhook{URL: server.URL}, NewSender(nil, nil)
	if err := sender.Send(ctx, hook, []byte("{}")); !strings.HasPrefix(fmt.Sprint(err), "it did not answer in time") {
		t.Error(err)
	}
	server.Close()
	if err := sender.Send(t.Context(), hook, []byte("{}")); !strings.Contains(fmt.Sprint(err), "nothing listens") {
		t.Error(err)
	}
}

func TestABrokerThatHasOnlyAnEarlierMQTTIsSaidToBeThat(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte{0x20, 2, 0, 1}) // The refusal of a protocol's level, in 3.1.1.
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	hook := model.Webhook{URL: "mqtt://" + listener.Addr().String(), Format: api.FormatMQTT, Topic: "t"}
	if err := NewSender(nil, nil).Send(t.Context(), hook, []byte("{}")); !strings.Contains(fmt.Sprint(err), "broker of MQTT 5") {
		t.Error(err)
	}
}
