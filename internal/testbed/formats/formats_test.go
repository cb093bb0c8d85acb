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
var heldBack = map[string]string{
	"edge/mesh.KeepDivert = ":             "it is not stored, and an edge that lacks it answers with mesh.ErrUnknownCall. Its offers then wait for the drop",
	"edge/keep.laneRequest.":              "it is only the request of KeepDivert",
	"edge/mesh.KeepBypass = ":             "it is not stored, and an edge that lacks it answers with mesh.ErrUnknownCall. The gateway is then not answered early",
	"edge/keep.bypassRequest.":            "it is only the request of KeepBypass, whose entries are logged as any copy is",
	"edge/ingest/direct.Status.Behind ":   "it is not stored, and 0.6.0 passes over the key, and copies a late writer's samples as it always has",
	"edge/ingest/direct.Status.Vouching ": "it is not stored, and 0.6.0 passes over the key, and hangs up as soon as it always has",
	"edge/ingest/direct.Status.Taken ":    "it only goes with Status.Watched",
	"edge/ingest/direct.Status.Watched ":  "it is not stored, and 0.6.0 passes over the key, and marks what it has missed as it always has",
	"edge/presence.Status.Lone ":          "it is not stored, and a leader of 0.6.0 passes over the key, and does without a slow edge as it always has",
	"snapshot/records.Rehearsal.Records ": "it is not stored, and 0.6.0 passes over the key, and counts each time that the test is met",
	"edge/ingest/mqtt.parkedBirth.7 ":     "0.6.0 passes over the key, and reads such a birth as it always has",
	"edge/ingest/direct.NoReader = ":      "it is the text in an outage's key, which 0.6.0 keeps and passes over, and then gives that gap the reason that it always has",
	"edge/ingest/mqtt.definitions ":       "it is a note under a key of its own, which 0.6.0 neither reads nor needs",
	"edge/ingest/mqtt.listed.":            "it is a note under a key of its own, which 0.6.0 neither reads nor needs: TestARosterCountsOnlyIfItIsOfTheSummarysBirth",
	"edge/mesh.Knows = ":                  "it is not stored, and an edge that lacks it answers with mesh.ErrUnknownCall: TestACallThatAnEdgeLacksSaysSo",
	"edge/state.Signs.":                   "it is a note under a key of its own, which 0.6.0 neither reads nor needs",
	"snapshot/records.Hello.LastCourse ":  "it is not stored, and a headquarters of 0.6.0 passes over the key",
	"snapshot/records.CourseReceipt.":     "it is only Hello.LastCourse",
	"snapshot/records.Answer.Courses ":    "it is not stored, and a headquarters of 0.6.0 passes over the key",
}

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
