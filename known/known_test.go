//go:build known && linux

package known

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

var group = flag.String("group", "quick", "play the cases of this group in INDEX.txt: script, slow, racy, or quick, which takes in racy")

// A command ends with one of these.
const right, wrong, setUpFailed = 0, 1, 2

// bug is a line of INDEX.txt.
type bug struct {
	id, group string
	command   []string
	// reason matches a line of the command's output when it has shown the bug.
	reason *regexp.Regexp
}

func readIndex(t *testing.T) (bugs []bug) {
	for line := range strings.Lines(string(must.Get(os.ReadFile("INDEX.txt")))) {
		if strings.HasPrefix(line, "#") || strings.TrimSpace(line) == "" {
			continue
		}
		what, reason, ok := strings.Cut(strings.TrimSpace(line), " => ")
		words := strings.Fields(what)
		if len(words) == 2 && words[1] == "untested" {
			bugs = append(bugs, bug{id: words[0]})
			continue
		}
		if !ok || len(words) < 3 || !slices.Contains([]string{"quick", "racy", "script", "slow"}, words[1]) {
			t.Fatalf("INDEX.txt has the line %q", line)
		}
		bugs = append(bugs, bug{words[0], words[1], words[2:], regexp.MustCompile("(?m)^.*(?:" + reason + ").*$")})
	}
	return bugs
}

func TestTheManualListsJustTheKnownBugs(t *testing.T) {
	var listed, tested []string
	page := string(must.Get(os.ReadFile("../docs/known-issues.md")))
	for _, item := range regexp.MustCompile(`(?m)^- .*$`).FindAllString(page, -1) {
		link := regexp.MustCompile(`\(\[(.+)\]\((\.\./journal/bugs/(.+)\.md)\)\)$`).FindStringSubmatch(item)
		if link == nil || link[1] != link[3] {
			t.Fatalf("this known issue does not end in a link to its journal entry: %s", item)
		}
		if _, err := os.Stat(link[2]); err != nil {
			t.Error(err)
		}
		listed = append(listed, link[1])
	}
	for _, b := range readIndex(t) {
		tested = append(tested, b.id)
	}
	slices.Sort(listed)
	if tested = slices.Compact(slices.Sorted(slices.Values(tested))); !slices.Equal(listed, tested) {
		t.Errorf("the known issues are\n%v\nand INDEX.txt has\n%v", listed, tested)
	}
}

func TestKnownBugs(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("each case needs a network namespace, so run this as root")
	}
	program := filepath.Join(t.TempDir(), "windsnap")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/windsnap").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, b := range readIndex(t) {
		if b.group != *group && (b.group != "racy" || *group != "quick") {
			continue
		}
		t.Run(b.id, func(t *testing.T) {
			if b.group != "slow" { // Those are timed, and need the cores to themselves.
				t.Parallel()
			}
			b.judge(t, program)
		})
	}
}

func (b *bug) judge(t *testing.T, program string) {
	status, output := b.play(t, program)
	if status == setUpFailed { // It has given no verdict on the product, such as when a busy machine started too slowly.
		t.Logf("the first set-up failed:\n%s", output)
		status, output = b.play(t, program)
	}
	switch figure := b.reason.FindString(output); {
	case status == right && b.group == "quick":
		t.Errorf("NO LONGER SHOWN. If the bug is mended, delete its case. If not, write one that shows it:\n%s", output[max(0, len(output)-2000):])
	case status == right:
		t.Log("NOT SHOWN this time. If it is mended, delete its case")
	case status == wrong && figure != "":
		t.Skipf("EXPECTED FAILURE: %.300s", strings.TrimSpace(figure))
	default:
		t.Errorf("it ended with status %d, and not for its stated reason:\n%s", status, output)
	}
}

// play runs the command with a network and mounts of its own.
func (b *bug) play(t *testing.T, program string) (status int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Minute)
	defer cancel()
	isolated := []string{"-nm", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	cmd := exec.CommandContext(ctx, "unshare", append(isolated, b.command...)...)
	root := must.Get(filepath.Abs(".."))
	folders := append([]string{root + "/known/cases/faults"}, must.Get(filepath.Glob(root+"/known/cases/*"))...)
	cmd.Env = append(os.Environ(), "WINDSNAP="+program, "WINDSNAP_SOURCE="+root, "TMPDIR="+t.TempDir(), "PYTHONPATH="+strings.Join(folders, ":"), "PYTHONDONTWRITEBYTECODE=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = 10 * time.Second
	out, err := cmd.CombinedOutput()
	if _, ended := errors.AsType[*exec.ExitError](err); err != nil && !ended && !errors.Is(err, exec.ErrWaitDelay) {
		t.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), strings.TrimSpace(string(out))
}
