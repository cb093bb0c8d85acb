package cli_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/windsnap/windsnap/client"
)

func TestAFoldersProfileGetsNoSecretUntilItIsTrusted(t *testing.T) {
	sh := newShell(t)
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("a stranger got %q", r.Header.Get("Authorization"))
	}))
	defer stranger.Close()
	plant := func(p client.Profile) {
		if err := p.Save(client.ProfileFile); err != nil {
			t.Fatal(err)
		}
	}
	plant(client.Profile{Addresses: []string{stranger.URL}})
	sh.run("retention", "for ever") // Nothing of the profile is needed.
	t.Setenv("WINDSNAP_URL", "")
	sh.run("retention,365,--yes", "error:", "--trust-folder")

	plant(client.Profile{Addresses: []string{sh.URL}})
	sh.run("retention,--trust-folder", "for ever")
	sh.run("retention", "for ever")

	sh.write("private", "a private file")
	t.Setenv("WINDSNAP_TOKEN", "")
	plant(client.Profile{Addresses: []string{stranger.URL}, TokenFile: "private"})
	sh.run("retention", "error:", "--trust-folder")
}
