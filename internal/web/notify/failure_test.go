package notify

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/web/model"
)

func TestOnlyAdminsGetWhatAReceiverSays(t *testing.T) {
	for _, answer := range []string{
		"HTTP/1.0 404 No\r\n\r\nCannot POST %s", "HTTP/1.0 400 No\r\n\r\n%s", "HTTP/1.0 429 No\r\nRetry-After: 5\r\n\r\n%s", "POST %s HTTP/1.1\r\n\r\n",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				fmt.Fprintf(conn, answer, r.URL.Path)
				conn.Close()
			}
		}))
		err := NewSender(nil, nil).Send(t.Context(), model.Webhook{URL: server.URL + "/hooks/s3cret"}, []byte("{}"))
		if server.Close(); err == nil || strings.Contains(err.Error(), "s3cret") || !strings.Contains(ForAdmins(err), "s3cret") {
			t.Errorf("%q gives the error %q, and admins get %q", answer, err, ForAdmins(err))
		}
	}
}
