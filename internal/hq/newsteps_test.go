package hq_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// shownRule returns a rule as the API gives it.
func (r *rig) shownRule(token string, id int) (rule api.Rule) {
	request, answer := httptest.NewRequest(http.MethodGet, fmt.Sprint("https://hq.example", api.Prefix, "/rules/", id), nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	r.any().Handler().ServeHTTP(answer, request)
	r.check(json.Unmarshal(answer.Body.Bytes(), &rule))
	return rule
}

// takeConfig waits for a configuration, and says that each of its rules watches a turbine.
func (f *farm) takeConfig() *records.Config {
	config := f.awaitDown("the configuration", isConfig).Config
	status := records.Status{At: sample.Now(), Config: config.Version}
	for _, rule := range config.Rules {
		status.Rules = append(status.Rules, records.RuleStatus{Rule: rule.ID, Version: rule.Version, Watched: 1})
	}
	f.send(records.Up{Status: &status})
	f.forget()
	return config
}

func TestAFarmOn030GetsNoRuleThatItWouldMisread(t *testing.T) {
	const within = "read power | only within 5s after faulted | alert if above 50"
	inBubble(t, 1, 1, func(r *rig) {
		token := access.NewToken()
		r.edit(model.Edit{Access: (&access.State{Accounts: []access.Account{{Name: "script", Role: api.Admin, Token: access.Digest(token)}}}).Encode()})
		saysItDoesNotRun := func(id int) {
			t.Helper()
			rule := r.shownRule(token, id)
			if got := rule.Coverage; got.Watched != 0 || !slices.Equal(rule.WaitingFarms, []int{1}) ||
				!strings.Contains(got.Summary, "doesn't run on farm 1") || !strings.Contains(fmt.Sprint(got.Farms[0].Blind), "upgrade") {
				t.Errorf("rule %d waits for %v, and its coverage is %+v", id, rule.WaitingFarms, got)
			}
		}
		plain, newer := r.rule(oilRule), r.rule(within)
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Release: records.OldestPeer})
		had := f.takeConfig()
		if len(had.Rules) != 1 || had.Rules[0].ID != plain.ID {
			t.Errorf("it got %d rules", len(had.Rules))
		}
		saysItDoesNotRun(newer.ID)
		_, err := r.any().Rehearse(t.Context(), 1, &records.Rehearsal{Condition: newer.Plan.Condition})
		r.refused(err, "needs release 0.4.0")

		f.connect(r.any(), records.Hello{Release: records.OldestPeer, Config: had.Version, Digest: had.Recite().Config.Digest})
		if time.Sleep(time.Second); slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Recite }) {
			t.Error("it was taken to differ from what it was given")
		}

		edited := *plain
		edited.Version, edited.Text, edited.Plan = plain.Version+1, within, *lang.Check(within, r.cat, nil).Plan
		r.edit(model.Edit{Rules: []model.RuleChange{{Rule: edited, What: model.RuleChanged, At: sample.Now()}}})
		had = f.takeConfig()
		r.edit(model.Edit{}) // The farm is behind again.
		saysItDoesNotRun(plain.ID)

		f.running(f.takeConfig())
		if got := f.takeConfig(); len(had.Rules) != 0 || len(got.Rules) != 2 {
			t.Errorf("it had %d rules before its upgrade, and %d after", len(had.Rules), len(got.Rules))
		}
		if rule := r.shownRule(token, newer.ID); rule.WaitingFarms != nil || rule.Coverage.Watched != 1 || strings.Contains(rule.Coverage.Summary, ";") || r.problems() != "" {
			t.Errorf("after the upgrade, the coverage is %+v, and health says %q", rule.Coverage, r.problems())
		}
	})
}
