package opcua

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestThePasswordGoesOnlyToServersThatTheEdgeLists(t *testing.T) {
	layout := []string{"10.3.0.17:4840", "plc-18:4840"}
	c := &Client{Folder: t.TempDir(), Servers: func() []string { return layout }}
	must.Do(os.WriteFile(filepath.Join(c.Folder, loginFile), []byte("user = 'a'\npassword = 'all'\n[hosts.'10.9.9.9']\nuser = 'b'\npassword = 'own'"), 0o600))
	check := func(passwords map[string]string) {
		t.Helper()
		for server, want := range passwords {
			if got := must.Get(c.login(server)); got.Password != want || (got.withheld != nil) != (want == "") {
				t.Errorf("%s gets %+v", server, got)
			}
		}
	}
	check(map[string]string{"10.3.0.17:4840": "all"})
	layout = []string{"10.3.0.17:4841", "10.3.0.19:4840"}
	check(map[string]string{"plc-18:4840": "all", "10.3.0.17:4841": "", "10.3.0.19:4840": "", "10.9.9.9:4840": "own"})
	must.Do(os.WriteFile(filepath.Join(c.Folder, serversFile), []byte("\ufeff10.3.0.0/24 # The turbines.\r\n\r\nPLC-20\r\n"), 0o600))
	check(map[string]string{"10.3.0.19:4840": "all", "plc-20:4841": "all", "10.3.1.19:4840": "", "plc-18:4840": ""})
}
