package hq_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (r *rig) editingAccess(change func(*access.State) error) error {
	config := r.any().Config()
	state := must.Get(access.Decode(config.Access))
	r.check(change(state))
	return r.any().Edit(r.Context(), model.Edit{Base: config.Version, Access: state.Encode()})
}

func declaring(g api.GatewayRecord) func(*access.State) error {
	return func(s *access.State) error { return s.Declare(g, sample.Now()) }
}

func addingToken(name, gateway string) func(*access.State) error {
	return func(s *access.State) error {
		return s.Add(access.Account{Name: name, Role: api.Gateway, Farm: 1, Gateway: gateway, Token: access.Digest(name), Created: sample.Now()})
	}
}

func TestAFarmGivesBackWhatWasDeclaredOfItsOwnGatewaysAfterTheBackup(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.check(r.editingAccess(addingToken("scada", "scada")))
		r.check(r.editingAccess(declaring(api.GatewayRecord{Farm: 1, Name: "scada", Quality: api.QualityOPCUA, Retained: api.RetainedOld})))
		goBack := keep()
		r.check(r.editingAccess(declaring(api.GatewayRecord{Farm: 1, Name: "scada", Quality: api.QualityOPCClassic})))
		r.check(r.editingAccess(declaring(api.GatewayRecord{Farm: 2, Name: "other", Quality: api.QualityOPCUA})))
		r.check(r.editingAccess(addingToken("scada-2", "scada")))
		ran := r.any().Config()
		time.Sleep(time.Minute)
		goBack()
		got := must.Get(access.Decode(r.gets(1, ran).Access)).ListGateways()
		if len(got) != 1 || fmt.Sprintf("%d %s %s %s %s %v %v", got[0].Farm, got[0].Name, got[0].Quality, got[0].Retained, got[0].Aliases, got[0].Tokens, got[0].Certificates) != "1 scada opc-classic old undeclared [scada scada-2] []" {
			r.Errorf("the farm gets %v", got)
		}
	})
}

func TestAFarmOfAnEarlierReleaseGetsNoCredentialsThatItWouldTakeForAnotherGateways(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.check(r.editingAccess(addingToken("scada", "scada")))
		for _, release := range []int{5, records.Release} {
			f := r.farm(1)
			f.connect(r.any(), records.Hello{Release: release})
			if f.wait(time.Minute); release < records.Release6 {
				r.refused(r.editingAccess(addingToken("scada-2", "scada")), "needs release 0.6.0. Upgrade farm 1")
				r.check(r.editingAccess(addingToken("plc", "plc")))
				r.check(r.editingAccess(declaring(api.GatewayRecord{Farm: 1, Name: "scada", Quality: api.QualityOPCUA})))
			}
		}
		r.check(r.editingAccess(addingToken("scada-2", "scada")))
	})
}
