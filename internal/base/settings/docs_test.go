package settings

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestManualHasEverySetting(t *testing.T) {
	page := string(must.Get(os.ReadFile("../../../docs/settings.md")))
	for _, machine := range []reflect.Type{reflect.TypeFor[Edge](), reflect.TypeFor[HQ]()} {
		for _, field := range reflect.VisibleFields(machine) {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if !field.Anonymous && !strings.Contains(page, "`"+key+"`") {
				t.Errorf("docs/settings.md lacks %s", key)
			}
		}
	}
}
