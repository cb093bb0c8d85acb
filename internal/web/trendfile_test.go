package web_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAFileOfTrendsIsPreviewedAndThenStored(t *testing.T) {
	c := newContractor(t)
	post := func(role api.Role, file api.TrendFileImport) (out api.TrendFileImported, got answer) {
		token := must.Get(c.AddToken(t.Context(), api.Token{Name: fmt.Sprint("t", len(must.Get(c.Tokens(t.Context())))), Role: role})).Secret
		got = c.browser.do("POST", c.URL+api.Prefix+"/trends/file", string(must.Get(json.Marshal(file))), "Authorization", "Bearer "+token)
		must.Do(json.Unmarshal([]byte(got.body), &out))
		return out, got
	}
	stored := func() int {
		return len(must.Get(c.Trends(t.Context(), client.TrendSearch{Sensors: []string{"power"}})).Rows)
	}
	good := api.TrendFileImport{Name: "a.csv", Farm: 2, Data: []byte("time,turbine,power,other\n" + yesterday + " 00:20,1,900,1\n"), DryRun: true}
	bad := good
	bad.Data = []byte(string(good.Data) + yesterday + " 00:33,1,900,1\n")

	preview, _ := post(api.Admin, good)
	equal(t, "the preview", fmt.Sprintln(preview.File.Values, preview.File.LeftOut, preview.Stored, preview.Problem), "1 [other] 0 \n")
	preview, _ = post(api.Admin, bad)
	equal(t, preview.Problem, strings.HasPrefix(preview.Problem, "a.csv: line 3"), true)
	good.DryRun, bad.DryRun = false, false
	_, got := post(api.Admin, bad)
	equal(t, "a faulty file", got.status, http.StatusBadRequest)
	_, got = post(api.Operator, good)
	equal(t, "an operator", got.status, http.StatusForbidden)
	equal(t, "the rows so far", stored(), 0)

	done, _ := post(api.Admin, good)
	equal(t, "the import", fmt.Sprint(done.Stored, stored()), "1 1")
	good.Remove = true
	done, _ = post(api.Admin, good)
	equal(t, "taking it away", fmt.Sprint(done.Stored, stored()), "1 0")
	audit := c.browser.do("GET", c.URL+api.Prefix+"/audit", "", "Authorization", "Bearer "+must.Get(c.AddToken(t.Context(), api.Token{Name: "auditor", Role: api.Admin})).Secret).body
	equal(t, "imports and removals in the audit log", fmt.Sprint(strings.Count(audit, "imported 1 ten"), strings.Count(audit, "to remove 1 ten")), "1 1")

	// Reading that much would take a minute, so it is measured first.
	var megabyte bytes.Buffer
	packer := gzip.NewWriter(&megabyte)
	must.Get(packer.Write(make([]byte, 1e6)))
	must.Do(packer.Close())
	_, got = post(api.Admin, api.TrendFileImport{Data: bytes.Repeat(megabyte.Bytes(), api.MaxTrendTextMB+1), DryRun: true})
	equal(t, got.body, got.status == http.StatusRequestEntityTooLarge && strings.Contains(got.body, "250 MB"), true)
	_, got = post(api.Admin, api.TrendFileImport{Data: make([]byte, api.MaxTrendFileMB*1e6+1), DryRun: true})
	equal(t, got.body, got.status == http.StatusRequestEntityTooLarge && strings.Contains(got.body, "at most 50 MB"), true)
}
