package formats

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

var release = flag.String("release", "", "keep today's formats as those of this `version`")

// heldBack has the start of each line that is new since the last release. With it goes the test which shows that an edge
// neither writes nor sends it before its upgrade is final, or why going back loses nothing by it. A release empties this.
var heldBack = map[string]string{}

const released = "testdata/released.txt"

func TestNewFormatsWaitUntilAnUpgradeIsFinal(t *testing.T) {
	today := survey(t, "../../edge")
	if *release != "" {
		must.Do(os.WriteFile(released, []byte(*release+"\n"+strings.Join(today, "\n")+"\n"), 0o644))
	}
	kept := strings.Split(string(must.Get(os.ReadFile(released))), "\n")
	today = slices.DeleteFunc(today, func(line string) bool { return slices.Contains(kept, line) })
	for start, why := range heldBack {
		rest := slices.DeleteFunc(slices.Clone(today), func(line string) bool { return strings.HasPrefix(line, start) })
		if len(rest) == len(today) {
			t.Errorf("heldBack has %q (%s), which is not new", start, why)
		}
		today = rest
	}
	if len(today) > 0 {
		t.Errorf("release %s lacks these:\n\t%s\nHave each wait for program.Store.Formats, and list it in heldBack. If that release is not out yet, run this with -release %[1]s.",
			kept[0], strings.Join(today, "\n\t"))
	}
}

// A survey that went blind would pass any change.
func TestTheReleasedFormatsHaveEachSort(t *testing.T) {
	kept := string(must.Get(os.ReadFile(released)))
	for _, want := range []string{
		"base/datadir.Spool = ", "edge/log.version = ", "edge.format = ", "edge.framedNotices = ", "edge/mesh.Upgrade = ",
		"edge/state.Logic6 = ", "snapshot/records.Release = ", `service "mesh/`,
		"edge.stored.State ", "edge/state.Turn.Ends ", "edge/updater.Request.Brief ", "edge/program.Program.before ", "snapshot/records.Up.", "snapshot/records.CopiesLost = ",
	} {
		if !strings.Contains(kept, "\n"+want) {
			t.Errorf("no line starts with %q", want)
		}
	}
}
