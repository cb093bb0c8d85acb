package hq_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// changeAccess edits the accounts. A token's secret is its name.
func (r *rig) changeAccess(add []string, remove ...string) {
	state := must.Get(access.Decode(r.any().Config().Access))
	for _, name := range add {
		r.check(state.Add(access.Account{Name: name, Role: api.Admin, Token: access.Digest(name)}))
	}
	for _, name := range remove {
		state.Remove(name)
	}
	r.edit(model.Edit{Access: state.Encode()})
}

// admits wants headquarters to accept just some of the tokens "kept", "early" and "late".
func (r *rig) admits(when, want string) {
	r.Helper()
	time.Sleep(10 * time.Second)
	var got []string
	for _, token := range []string{"kept", "early", "late"} {
		if r.any().get(token, api.Prefix+"/tokens").Code == http.StatusOK {
			got = append(got, token)
		}
	}
	if strings.Join(got, " ") != want {
		r.Errorf("%s, it accepts %v, want %q", when, got, want)
	}
}

// revokeAndRestore revokes two of three tokens after a backup, and returns the configurations from the backup's on.
func (r *rig) revokeAndRestore() (configs []*records.Config) {
	r.changeAccess([]string{"kept", "early", "late"})
	configs, backup := append(configs, r.any().Config()), r.backup()
	for _, name := range []string{"early", "late"} {
		r.changeAccess(nil, name)
		configs = append(configs, r.any().Config())
	}
	time.Sleep(time.Minute)
	r.admits("before the restore", "kept")
	r.restore(backup)
	r.admits("after the restore", "")
	return configs
}

func TestARestoreRevivesNoRevokedToken(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		configs := r.revokeAndRestore()
		for i, ran := range configs[1:] {
			f := r.farm(i + 1)
			f.running(ran)
			had, got := must.Get(access.Decode(ran.Access)), must.Get(access.Decode(f.awaitDown("the configuration", isConfig).Config.Access))
			if len(got.Accounts) != len(had.Accounts) {
				r.Errorf("farm %d had %+v, and gets %+v", i+1, had.Accounts, got.Accounts)
			}
			r.admits(fmt.Sprint("after farm ", i+1), "")
		}
		state := must.Get(access.Decode(r.any().Config().Access))
		state.Confirm()
		r.edit(model.Edit{Access: state.Encode()})
		r.admits("once an admin has confirmed the rest", "kept")
	})
}

// The farm's link failed before the first revocation, or between the two.
func TestAFarmThatMissedARevocationConfirmsNothing(t *testing.T) {
	for heard := range 2 {
		t.Run(fmt.Sprint(heard), func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				r.farm(1).running(r.revokeAndRestore()[heard])
				r.admits("after the farm", "")
				if said := r.problems(); !strings.Contains(said, "windsnap users confirm") {
					r.Errorf("health says %q", said)
				}
			})
		})
	}
}

// revokeAndPutBack revokes a token after a disk image, starts on that, and returns the lost configuration.
func (r *rig) revokeAndPutBack() *records.Config {
	r.changeAccess([]string{"kept", "late"})
	image := r.any().disk.Crash(nil)
	time.Sleep(time.Minute)
	r.changeAccess(nil, "late")
	ran := r.any().Config()
	time.Sleep(time.Minute)
	r.startOn(image)
	return ran
}

func TestADiskImageRevivesNoTokenThatAFarmKnowsToBeRevoked(t *testing.T) {
	for edits := range 3 { // Headquarters' version is then behind the farm's, equal to it, or ahead.
		t.Run(fmt.Sprint(edits), func(t *testing.T) {
			inBubble(t, 1, 2, func(r *rig) {
				ran := r.revokeAndPutBack()
				for i := range edits {
					r.changeAccess([]string{fmt.Sprint("new", i)})
				}
				f := r.farm(1)
				f.running(ran)
				if sent := must.Get(access.Decode(f.awaitDown("the configuration", isConfig).Config.Access)); sent.Find("late") != nil || sent.Find("kept") == nil {
					r.Errorf("the farm gets %+v", sent.Accounts)
				}
				r.admits("after the farm", "")
				state := must.Get(access.Decode(r.any().Config().Access))
				state.Confirm()
				r.edit(model.Edit{Access: state.Encode()})
				r.farm(2).running(ran)
				r.admits("once confirmed, and after another farm has shown the same change", "kept")
			})
		})
	}
}

func TestAFarmsWordAloneEndsNoAccount(t *testing.T) {
	for name, forge := range map[string]func(*access.Seal){
		"a seal that headquarters has": func(*access.Seal) {},
		"another time":                 func(s *access.Seal) { s.At++ },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				r.changeAccess([]string{"kept"})
				said := *r.any().Config()
				emptied := access.State{Seal: must.Get(access.Decode(said.Access)).Seal}
				forge(&emptied.Seal)
				said.Version, said.Access = said.Version+1, emptied.Encode()
				r.farm(1).running(&said)
				r.admits("after the farm", "kept")
			})
		})
	}
}

func TestGoingBackInTimeRevivesNoSession(t *testing.T) {
	for name, goBack := range map[string]func(*rig){
		"a backup":     func(r *rig) { r.revokeAndRestore() },
		"a disk image": func(r *rig) { r.farm(1).running(r.revokeAndPutBack()) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				r.check(r.any().Write(r.Context(), model.Record{Key: model.SessionKeys + "c1", Value: []byte{1}}))
				goBack(r)
				time.Sleep(10 * time.Second)
				if left := must.Get(r.any().Scan(model.SessionKeys, model.SessionKeys+"~", 1)); len(left) > 0 {
					r.Errorf("it has %v", left)
				}
			})
		})
	}
}

func TestAnEmptyHeadquartersLeavesAFarmItsAccounts(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.addGateway("gw", 1)
		ran := r.gets(1, nil)
		time.Sleep(time.Minute)
		r.startOn(memdisk.New())
		for _, hello := range []records.Hello{{Release: records.Release, Config: ran.Version}, {Messenger: true}} {
			f := r.farm(1)
			f.dial(r.any())
			for _, up := range []records.Up{{Hello: &hello}, {Unled: hello.Messenger}, {Recital: ran.Recite()}, {Unled: hello.Messenger}} {
				f.post(up)
				time.Sleep(2 * time.Second)
			}
			if slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Accounts != nil }) {
				r.Errorf("after %+v, it got accounts that lack its gateway", hello)
			}
		}
	})
}
