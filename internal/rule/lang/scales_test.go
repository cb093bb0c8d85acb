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

func TestOneFixMendsEveryLimitInFahrenheit(t *testing.T) {
	const text = "read gearbox oil temp | warn if above 175 | alert if above 185\n| critical if above 195"
	p := Check(text, catalog.Reference(1, 1), nil).Problem
	mended := p.Fix
	if r := Check(mended, catalog.Reference(1, 1), nil); r.Outcome != OK || strings.Count(mended, "°F") != 3 {
		t.Errorf("%s\ngives %q: %s", p.Mark(text), mended, r.Message)
	}
}
