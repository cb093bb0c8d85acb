//go:build linux

package install_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// setUp is the work of a traced process: join if it has a code, or else init.
type setUp struct {
	Machine  install.Machine
	Code, HQ string
}

const setUpVariable = "WINDSNAP_TEST_SET_UP"

func (u setUp) run(t *testing.T) {
	if u.Code == "" {
		must.Get(install.Init(u.Machine))
		return
	}
	must.Get(answerTo(&site{T: t}, func() (install.Result, error) {
		return install.Join(t.Context(), u.Machine, must.Get(enrol.ParseCode(u.Code)), []string{u.HQ}, false)
	}))
}

// The test runs itself under strace, and judges the calls by the weakest file system: a file's
// bytes last once it is synced, and a name once its folder is.
func TestAllThatInitAndJoinWriteSurvivesAPowerCut(t *testing.T) {
	if work := os.Getenv(setUpVariable); work != "" {
		var u setUp
		must.Do(json.Unmarshal([]byte(work), &u))
		u.run(t)
		return
	}
	if out, err := exec.Command("strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("strace does not run here: %v %s", err, out)
	}
	s := newSite(t)
	code := must.Get(answerTo(s, func() (api.JoinCode, error) { return s.hq.api.AddJoinCode(t.Context(), api.JoinCode{Farm: 1}) }))
	for role, u := range map[trust.Role]setUp{
		trust.HQ:   {Machine: s.machine("hq1", 0).Machine},
		trust.Edge: {Machine: s.machine("e1", 1).Machine, Code: code.Code, HQ: s.hq.at(0)},
	} {
		root, trace := must.Get(filepath.EvalSymlinks(t.TempDir())), filepath.Join(t.TempDir(), "trace")
		u.Machine.Dir, u.Machine.Data = filepath.Join(root, "etc/windsnap"), filepath.Join(root, "var/lib/windsnap")
		cmd := exec.Command("strace", "-f", "-y", "-z", "-o", trace, "-e", "trace=/^(mkdirat|openat|renameat2?|write|fsync|fdatasync)$",
			must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), setUpVariable+"="+string(must.Get(json.Marshal(u))))
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}

		must.Get(os.Stat(install.SettingsFile(u.Machine.Dir, role)))
		lasts := whatLasts(string(must.Get(os.ReadFile(trace))))
		must.Do(filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
			if err == nil && path != root && !lasts.name[path] {
				t.Errorf("%s: a power cut may take the name %s", role, path)
			}
			if err == nil && !entry.IsDir() && !lasts.bytes[path] {
				t.Errorf("%s: a power cut may empty %s", role, path)
			}
			return err
		}))
	}
}

// lasting says of each path whether its name, and its bytes, are surely on the disk.
type lasting struct{ name, bytes map[string]bool }

var (
	created = regexp.MustCompile(`(?:mkdirat|openat)\([^"]*"([^"]+)", (?:0|\S*O_CREAT)`)
	renamed = regexp.MustCompile(`renameat2?\([^"]*"([^"]+)"[^"]*"([^"]+)"`)
	written = regexp.MustCompile(`write\(\d+<([^>]+)>`)
	synced  = regexp.MustCompile(`sync\(\d+<([^>]+)>`)
)

func whatLasts(trace string) lasting {
	l := lasting{map[string]bool{}, map[string]bool{}}
	for call := range strings.Lines(trace) {
		if m := created.FindStringSubmatch(call); m != nil {
			l.name[m[1]] = false
		} else if m := renamed.FindStringSubmatch(call); m != nil {
			l.name[m[2]], l.bytes[m[2]] = false, l.bytes[m[1]]
		} else if m := written.FindStringSubmatch(call); m != nil {
			l.bytes[m[1]] = false
		} else if m := synced.FindStringSubmatch(call); m != nil {
			l.sync(m[1])
		}
	}
	return l
}

func (l lasting) sync(path string) {
	l.bytes[path] = true
	for name := range l.name {
		if filepath.Dir(name) == path {
			l.name[name] = true
		}
	}
}
