package hq_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web"
)

// openCase returns the path of a new one's files, for the token "kept".
func (r *rig) openCase() string {
	r.changeAccess([]string{"kept"})
	time.Sleep(3 * time.Second)
	r.must("kept", "POST /cases", `{"title":"Gearbox","farm":1}`)
	return "/cases/" + must.Get(r.any().Cases())[0].ID + "/files"
}

const smallFile = `{"name":"a.bin","data":"AAAA"}`

func TestAnAttachmentIsStoredWithItsAuditEntry(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		files := r.openCase()
		server := must.Get(web.Start(web.Options{Backend: crashing{r.any().HQ}}))
		defer server.Close()
		ask(server.Handler(), "kept", "POST "+files, strings.NewReader(smallFile))
		if log := r.any().get("kept", api.Prefix+"/audit").Body.String(); strings.Count(log, "POST "+api.Prefix+files) != 1 {
			t.Errorf("the log has %s", log)
		}
	})
}

func TestAnUploadMustBeginInTimeAndMayEndLater(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		files := r.openCase()
		for i, c := range []struct {
			within time.Duration
			want   int
		}{{-time.Hour, http.StatusPreconditionFailed}, {30 * time.Second, http.StatusOK}} {
			body := io.MultiReader(doing(func() { time.Sleep(time.Minute) }), strings.NewReader(smallFile))
			answer, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, api.Prefix+files, body)
			req.Header.Set("Authorization", "Bearer kept")
			req.Header.Set(api.BeforeHeader, time.Now().Add(c.within).Format(time.RFC3339))
			r.any().Handler().ServeHTTP(answer, req)
			if has := must.Get(r.any().Cases())[0].Files; answer.Code != c.want || len(has) != i {
				t.Errorf("within %v, it answers %d, and the case has %v", c.within, answer.Code, has)
			}
		}
	})
}
