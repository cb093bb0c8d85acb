package web_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestOnlyAnAdminGetsProfiles(t *testing.T) {
	_, site := headquarters(t)
	operator := must.Get(site.AddToken(t.Context(), api.Token{Name: "operator", Role: api.Operator})).Secret
	const gzipped = "\x1f\x8b"
	for path, begins := range map[string]string{"heap": gzipped, "profile?seconds=1": gzipped, "goroutine?debug=1": "goroutine profile"} {
		b, url := newBrowser(t), site.URL+"/debug/pprof/"+path
		equal(t, path+" for nobody", b.do("GET", url, "").status, 401)
		equal(t, path+" for an operator", b.do("GET", url, "", "Authorization", "Bearer "+operator).status, 403)
		equal(t, path+" for an admin", strings.HasPrefix(b.do("GET", url, "", "Authorization", "Bearer "+webtest.Token).body, begins), true)
	}
}
