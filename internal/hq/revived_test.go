package hq_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/access"
)

func TestAnAdminWhomADiskImageRevivesLeavesNoWayBackIn(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		ran := r.revokeAndPutBack()
		secrets := map[string]string{"late": "late"}
		add := func(by, name string) {
			var made api.Token
			r.check(json.Unmarshal(ask(r.any().Handler(), secrets[by], "POST /tokens", strings.NewReader(`{"role":"admin","name":"`+name+`"}`)).Body.Bytes(), &made))
			if secrets[name] = made.Secret; made.Secret == "" {
				r.Fatal(by, " could not make ", name)
			}
		}
		add("late", "spare")
		add("late", "go-between")
		add("go-between", "hidden")
		r.must("late", "DELETE /tokens/go-between", "")
		r.must("late", "DELETE /tokens/late", "")
		policy := r.any().Policy()
		policy.Version, policy.Provider = policy.Version+1, &access.Provider{Issuer: "https://leaver.example"}
		r.check(r.any().SetPolicy(r.Context(), policy))

		r.farm(1).running(ran)
		time.Sleep(10 * time.Second)
		for name, secret := range secrets {
			if status := r.any().get(secret, api.Prefix+"/tokens").Code; status != http.StatusUnauthorized {
				r.Errorf("%s gets %d", name, status)
			}
		}
		if !r.any().Policy().Provider.Unconfirmed {
			r.Error("the company sign-in that was set meanwhile works")
		}
	})
}
