package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestALimitedAccountIsToldNothingUntrue(t *testing.T) {
	c := newContractor(t)
	c.backend.With(func(s *webtest.State) { s.Fleet.BackedUp = webtest.Epoch })
	equal(t, "the fleet has the backup", strings.Contains(c.do("GET", api.Prefix+"/fleet", "").body, "backed_up"), true)
	c.bothFarms.Time += sample.Hour
	c.backend.Put(c.bothFarms)
	page := c.do("GET", fmt.Sprint(api.Prefix, "/grid-report?at=", api.Time(c.bothFarms.Time)), "").body
	equal(t, "the report gives the true reason", strings.Contains(page, "no snapshot that this account may see"), true)
}

func TestANameMayHaveItsScriptsVowelSigns(t *testing.T) {
	c := newContractor(t)
	equal(t, "it is taken", errOf(c.AddToken(t.Context(), api.Token{Name: "सुरेश", Role: api.Viewer})) == nil, true)
	refused(t, errOf(c.AddToken(t.Context(), api.Token{Name: "maker\ufe0f", Role: api.Viewer})), api.CodeBadRequest, "letters")
}

func TestALimitedAccountIsToldTheTrueBudget(t *testing.T) {
	c := newContractor(t)
	must.Get(c.SetBudget(t.Context(), api.Budget{DailyMB: 7}))
	got := c.browser.do("GET", c.URL+api.Prefix+"/budget", "", "Authorization", "Bearer "+c.token)
	equal(t, "the budget", strings.TrimSpace(got.body), `{"daily_mb":7}`)
}

func TestALimitedAccountHearsOfNoReceiverThatTakesOnlyOthersRules(t *testing.T) {
	c := newContractor(t)
	c.backend.With(func(s *webtest.State) {
		s.Fleet.Undelivered = []model.Undelivered{{Webhook: "a", Label: "theirs", Since: 1, Rules: []int{c.hidden.Rule}}, {Webhook: "b", Label: "ours", Since: 1, Rules: []int{c.own.Rule}}}
	})
	fleet := c.do("GET", api.Prefix+"/fleet", "").body
	equal(t, "the receivers named", fmt.Sprint(strings.Contains(fleet, "theirs"), strings.Contains(fleet, "ours")), "false true")
}
