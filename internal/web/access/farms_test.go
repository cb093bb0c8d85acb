package access

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestOneFarmTooManyIsRefused(t *testing.T) {
	var s State
	admit := func(farm int, name string) error {
		return s.Admit(&Holder{Identity: trust.Identity{Role: trust.Edge, Farm: farm, Name: name}}, false)
	}
	for farm := range catalog.MaxFarms {
		must.Do(admit(farm+1, "e1"))
	}
	const extra = catalog.MaxFarms + 1
	for _, err := range []error{admit(extra, "e1"), s.AddCode(Code{Farm: extra}, 0), catalog.Reference(extra, 1).Validate()} {
		if err == nil || !strings.Contains(err.Error(), "200 farms") {
			t.Errorf("it got %v", err)
		}
	}
	must.Do(admit(2, "e2"))
	must.Do(s.AddCode(Code{}, 0))
	s.Revoke(s.Holders[0].Identity, 0)
	must.Do(admit(extra, "e1"))
}
