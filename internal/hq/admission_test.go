package hq_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
)

// ask makes a request with a token or, if that has an equals sign, a cookie.
func ask(to http.Handler, as, route string, body io.Reader) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	answer, req := httptest.NewRecorder(), httptest.NewRequest(method, api.Prefix+path, body)
	if strings.Contains(as, "=") {
		req.Header.Set("Cookie", as)
	} else {
		req.Header.Set("Authorization", "Bearer "+as)
	}
	to.ServeHTTP(answer, req)
	return answer
}

// must makes a request at the last machine, and returns the first cookie of its answer.
func (r *rig) must(as, route, body string) string {
	r.Helper()
	answer := ask(r.machines[len(r.machines)-1].Handler(), as, route, strings.NewReader(body))
	if answer.Code/100 != 2 {
		r.Fatalf("%s: %s", route, answer.Body)
	}
	cookie, _, _ := strings.Cut(answer.Header().Get("Set-Cookie"), ";")
	return cookie
}

// overtaken lets something happen between a request's last check in the API and its change.
type overtaken struct {
	*hq.HQ
	by func()
}

func (o overtaken) ChangeCase(ctx context.Context, id string, change func(*model.Case) (*model.Case, error)) error {
	admission, _ := model.AdmissionOf(ctx)
	check, first := admission.Check, true
	admission.Check = func() error { // The machine's own check passes too, and only then is access taken away.
		err := check()
		if first {
			first = false
			o.by()
		}
		return err
	}
	return o.HQ.ChangeCase(model.WithAdmission(ctx, admission), id, change)
}

func TestNoChangeFollowsTheEndOfItsMakersAccess(t *testing.T) {
	const signIn = `{"name":"ann","password":"correct horse"}`
	for name, c := range map[string]struct {
		bySession   bool
		route, body string
		want        int
	}{
		"a revoked token": {false, "DELETE /tokens/leaver", "", http.StatusUnauthorized},
		"a lower role":    {true, "PATCH /users/ann", `{"role":"viewer"}`, http.StatusForbidden},
		"other farms":     {true, "PATCH /users/ann", `{"role":"responder","farms":[2]}`, http.StatusForbidden},
		"a sign-out":      {true, "DELETE /session", "", http.StatusUnauthorized},
		"another's end":   {false, "DELETE /users/ann", "", http.StatusOK},
	} {
		for _, when := range []string{"as the body comes", "as it commits"} {
			t.Run(name+" "+when, func(t *testing.T) {
				inBubble(t, 3, 2, func(r *rig) {
					r.changeAccess([]string{"kept", "leaver"})
					r.must("kept", "POST /users", `{"role":"admin",`+signIn[1:])
					caller, ender := "leaver", "kept"
					if c.bySession {
						caller = r.must("", "POST /session", signIn)
						ender = caller
					}
					time.Sleep(3 * time.Second)
					end := func() { r.must(ender, c.route, c.body) }
					backend, body := overtaken{r.any().HQ, end}, io.Reader(strings.NewReader(`{"title":"Gearbox","farm":1}`))
					if when == "as the body comes" {
						backend.by, body = func() {}, io.MultiReader(doing(end), body)
					}
					server := must.Get(web.Start(web.Options{Backend: backend}))
					defer server.Close()
					answer := ask(server.Handler(), caller, "POST /cases", body)
					if made := len(must.Get(r.any().Cases())); answer.Code != c.want || (made == 1) != (c.want == http.StatusOK) {
						t.Errorf("it has made %d cases, and answers %d %s", made, answer.Code, answer.Body)
					}
				})
			})
		}
	}
}

// doing is an empty reader that does something first.
type doing func()

func (d doing) Read([]byte) (int, error) {
	d()
	return 0, io.EOF
}

// slowLink takes a second over each write.
type slowLink struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (l *slowLink) Write(p []byte) (int, error) {
	l.meanwhile()
	l.meanwhile = func() {}
	time.Sleep(time.Second)
	synctest.Wait()
	return l.ResponseRecorder.Write(p)
}

func TestARevocationBreaksADownloadOff(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.changeAccess([]string{"kept", "leaver"})
		time.Sleep(3 * time.Second)
		r.must("kept", "POST /cases", `{"title":"Gearbox","farm":1}`)
		files := "/cases/" + must.Get(r.any().Cases())[0].ID + "/files"
		r.must("kept", "POST "+files, `{"name":"a.bin","data":"`+strings.Repeat("AAAA", 400_000)+`"}`)

		link := &slowLink{httptest.NewRecorder(), func() { r.changeAccess(nil, "leaver") }}
		defer func() {
			if ended := recover(); ended != any(http.ErrAbortHandler) || link.Body.Len() > 300_000 {
				t.Errorf("it has sent %d bytes, and ended with %v", link.Body.Len(), ended)
			}
		}()
		req := httptest.NewRequest(http.MethodGet, api.Prefix+files+"/a.bin", nil)
		req.Header.Set("Authorization", "Bearer leaver")
		r.any().Handler().ServeHTTP(link, req)
	})
}
