package hq_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAReplacementPassesRequestsOnWhileItFills(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		token := access.NewToken()
		state := access.State{Accounts: []access.Account{{Name: "script", Role: api.Admin, Token: access.Digest(token)}}}
		r.edit(model.Edit{Access: state.Encode()})
		scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
		r.connected(1).raise(scope)
		leader, m := r.roles()
		r.powerOff(m)
		m.disk = memdisk.New()
		r.boot(m)
		m.disk.Slow(time.Minute)
		defer m.disk.Slow(0)
		want := func(method, path, token, body string, status int, words string) {
			request, answer := httptest.NewRequest(method, "https://hq.example"+path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("X-Forwarded-For", "made up")
			if m.Handler().ServeHTTP(answer, request); answer.Code != status || !strings.Contains(answer.Body.String(), words) || m.Ready() == nil {
				r.Errorf("%s %s: %d %s, while it said %v", method, path, answer.Code, answer.Body, m.Ready())
			}
		}
		want("GET", api.Prefix+"/alerts", token, "", http.StatusOK, scope.Alert.ID().String())
		want("PUT", api.Prefix+"/retention", token, `{"days": 900}`, http.StatusOK, "900")
		want("GET", api.Prefix+"/audit", token, "", http.StatusOK, "192.0.2.1")
		want("GET", api.Prefix+"/alerts", access.NewToken(), "", http.StatusUnauthorized, "")
		want("GET", "/readyz", "", "", http.StatusServiceUnavailable, "")
		r.powerOff(leader)
		time.Sleep(10 * time.Second)
		want("GET", api.Prefix+"/alerts", token, "", http.StatusServiceUnavailable, "catching up")
	})
}
