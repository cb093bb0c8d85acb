package influx

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// Each write goes to an edge of its own, and the second output lags.
func TestATwinsRoundedSamplesCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 1)
		cat.Kinds[stopCommand].OnChange = true
		farm, now := ingesttest.NewLog(t, cat), sample.Now()/sample.Second
		farm.Record.Store(&field.Gateway{IsTwin: true})
		for _, path := range []string{version1Path + "?db=first", version2Path + "?bucket=second"} {
			for _, value := range []int{1, 0, 1} {
				time.Sleep(100 * time.Millisecond)
				body := fmt.Sprintf("s,turbine=1 stop_command=%d,power=%[1]d %d\n", value, now)
				r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, &connection{made: sample.Now()}), http.MethodPost, "https://edge"+path+"&precision=s&p="+ingesttest.Token, strings.NewReader(body))
				answer := httptest.NewRecorder()
				if newHandler(farm.OwnField()).ServeHTTP(answer, r); answer.Code != http.StatusNoContent {
					t.Fatal(answer.Body)
				}
			}
		}
		for _, kind := range []sample.KindID{stopCommand, power} {
			if got := farm.Changes(kind, now*sample.Second, sample.Second/2); !strings.HasPrefix(got, "0=1 0=0 0=1") || strings.Count(got, "=") != 3 {
				t.Errorf("kind %d has %s", kind, got)
			}
		}
	})
}
