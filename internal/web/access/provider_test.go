package access

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestGroupsGiveNoRoleBeyondItsFarms(t *testing.T) {
	p := Provider{Grants: []Grant{{"a", api.Responder, []int{3}}, {"staff", api.Viewer, nil}, {"room", api.Responder, nil}, {"b", api.Responder, []int{2}}}}
	for groups, want := range map[string]string{"staff": "viewer", "staff b": "responder of farm 2", "a b": api.Responder.Of([]int{2, 3}), "a room b": "responder"} {
		if a := p.Account("", strings.Fields(groups)); a.Role.Of(a.Farms) != want {
			t.Errorf("%s gives %+v", groups, a)
		}
	}
	if a := p.Account("", []string{"Staff"}); a != nil {
		t.Errorf("another group gives %+v", a)
	}
}
