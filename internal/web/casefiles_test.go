package web_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/export"
)

func TestOneAccountsSlowUploadsLeaveRoomForOthers(t *testing.T) {
	s := newCaseSite(t)
	id, token := s.open(api.CaseRequest{Farm: 1}), must.Get(s.AddToken(t.Context(), api.Token{Name: "slow", Role: api.Responder})).Secret
	for range 12 {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(s.URL, "http://")))
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s/cases/%s/files HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n", api.Prefix, id, token)
		must.Get(conn.Read(make([]byte, 100))) // It has been let in, or refused.
	}
	equal(t, "another account's upload", asAdmin(t, s.Site, "POST", "/cases/"+id+"/files", `{"name":"a.txt","data":"YQ=="}`).status, 200)
}

func TestDataThatIsAddedToACaseFailsItsCheck(t *testing.T) {
	s := newPastCase(t)
	files, _ := s.export(s.id, client.CaseExport{Days: 1})
	for name, isData := range map[string]bool{"trends/turbine9.csv": true, "alerts/a0123456789abcdef/manifest.json": true, "my notes/a.txt": false} {
		dir := t.TempDir()
		must.Do(os.CopyFS(dir, files))
		must.Do(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must.Do(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		problems := must.Get(export.Check(t.Context(), dir, nil)).Problems
		equal(t, name, strings.Contains(fmt.Sprint(problems), name+" is not in the manifest"), isData)
	}
}
