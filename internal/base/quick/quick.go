// Package quick picks the tests that "go test -short" runs: the quick tier, which takes five minutes on two cores.
//
// A package with slow tests names them in its quick_test.go. A test that -run names is run anyway.
package quick

import (
	"flag"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Without leaves some tests out of the quick tier. Call it from TestMain. Names are regular expressions.
func Without(names ...string) { narrow("test.skip", names) }

// Only leaves all other tests out of it. That suits a package whose new tests will be slow too.
func Only(names ...string) { narrow("test.run", names) }

func narrow(by string, names []string) {
	flag.Parse()
	isGiven := func(name string) bool { return flag.Lookup(name).Value.String() != "" }
	if testing.Short() && !isGiven("test.run") && !isGiven(by) {
		must.Do(flag.Set(by, "^("+strings.Join(names, "|")+")$"))
	}
}
