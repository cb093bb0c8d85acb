package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestMilliIsNotSilentlyMega(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader("name,unit,hz\ninsulation,MΩ,1"), 1, 1))
	for unit, want := range map[string]Outcome{"mΩ": Ask, "MΩ": OK} {
		if r := Check("read insulation | alert if below 500 "+unit, cat, nil); r.Outcome != want {
			t.Errorf("%s: %s, %s", unit, r.Outcome, r.Message)
		}
	}
}
