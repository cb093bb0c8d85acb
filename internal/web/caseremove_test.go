package web_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestTheAlertsToRemoveFromACaseAreCountedTogether(t *testing.T) {
	s := newCaseSite(t)
	for turbine, snapshot := range []string{"s1", "s2"} {
		for _, a := range webtest.Storm(s.rule, snapshot, api.MaxCaseAlerts/2+1) {
			a.Key.Sensor += 1000 * turbine
			s.backend.Put(a)
		}
	}
	id := s.open(api.CaseRequest{Add: []string{"s1"}})
	refused(t, errOf(s.ChangeCase(t.Context(), id, api.CaseRequest{Remove: []string{"s1", "s2"}})), api.CodeBadRequest, "at most 1,000 alerts")
	must.Get(s.ChangeCase(t.Context(), id, api.CaseRequest{Remove: slices.Repeat([]string{"s1"}, 10)}))
	s.has(id)
}
