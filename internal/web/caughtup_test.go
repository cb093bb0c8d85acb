package web_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// catchingUp does so just after its alerts have been read.
type catchingUp struct {
	model.Backend
	state *webtest.Backend
}

func (b catchingUp) Alerts(ctx context.Context, q model.Query) ([]model.Alert, error) {
	defer b.state.With(func(s *webtest.State) { s.CutOff = nil })
	return b.Backend.Alerts(ctx, q)
}

func TestAListThatWasReadWhileItsMachineWasBehindSaysSo(t *testing.T) {
	backend, _ := headquarters(t)
	site := webtest.Serve(t, backend, web.Options{Farm: 1, Backend: catchingUp{backend, backend}})
	backend.With(func(s *webtest.State) { s.CutOff = errors.New("still catching up") })
	if got := asAdmin(t, site, http.MethodGet, "/alerts", ""); got.status != http.StatusOK || !strings.Contains(got.body, "still catching up") {
		t.Errorf("it answers %s", got.body)
	}
}
