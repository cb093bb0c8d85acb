package web_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestALinkIsRefusedByAMachineThatStillSawIt(t *testing.T) {
	b, site := headquarters(t)
	link := must.Get(site.SignInLink(t.Context(), "/"))
	unused := must.Get(b.Scan("session/l", "session/m", 1))
	equal(t, "first", newBrowser(t).do("GET", link, "").status, http.StatusSeeOther)
	b.With(func(s *webtest.State) { s.Records.Apply(unused) })
	equal(t, "second", newBrowser(t).do("GET", link, "").status, http.StatusUnauthorized)
}

func TestNoSignInEndsAnotherSession(t *testing.T) {
	b, site := headquarters(t)
	ctx, screen := t.Context(), newBrowser(t)
	must.Get(site.AddUser(ctx, api.User{Name: "ann", Password: password}))
	screen.signIn(site, "ann", password)
	// Copies of its record stand for 998 more, whose passwords would take long to check.
	copies := slices.Repeat(must.Get(b.Scan("session/c", "session/d", 1)), 998)
	for i := range copies {
		copies[i] = model.Record{Key: fmt.Sprint("session/c", i), Value: copies[i].Value}
	}
	equal(t, "write", b.Write(ctx, copies...), nil)
	equal(t, "the last that there is room for", newBrowser(t).signIn(site, "ann", password), http.StatusOK)
	equal(t, "one too many", newBrowser(t).signIn(site, "ann", password), http.StatusTooManyRequests)
	equal(t, "the first goes on", screen.signedIn(site), true)
	must.Get(site.ChangeUser(ctx, api.User{Name: "ann", Password: password + "!"}))
	equal(t, "with a new password", newBrowser(t).signIn(site, "ann", password+"!"), http.StatusOK)
}
