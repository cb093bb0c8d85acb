package program

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
)

var self = Installed{Release: "0.6.0", Formats: 6}

func do(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// try puts a program on trial as an updater does, and returns its manifest.
func try(t *testing.T, fs vfs.FS, data, release, content string) signed.Manifest {
	t.Helper()
	p := must.Get(signed.Pack(signed.Manifest{Release: release, Processor: Processor, Formats: 7}, []byte(content)))
	m, s := must.Get(p.Read()), must.Get(Begin(fs, data, self))
	do(t, s.AddPart(m, 0, p.Body), s.Unpack(t.Context(), m), s.Try(Program{Head: p.Head, Order: 1}))
	return m
}

func pass(t *testing.T, data string) *Store {
	s := must.Get(Begin(vfs.Default, data, self))
	do(t, s.Pass())
	return s
}

var errInstalled = errors.New("the installed program ran")

// launchIn returns the failure that the installed program finds, if that comes to run.
func launchIn(t *testing.T, data string, grace time.Duration) (failure string, _ error) {
	err := Launcher{Data: data, Self: self, Args: []string{data}, Stderr: io.Discard, grace: grace, rest: time.Millisecond, Work: func(_ context.Context, s *Store) error {
		_, failure = s.Failure()
		return errInstalled
	}}.Run(t.Context())
	return failure, err
}

func TestAProgramThatFailsItsTrialIsUndoneWithTheReason(t *testing.T) {
	for want, content := range map[string]string{
		"it did not start: exec format error":              "\x7fELF for another processor",
		"it stopped (exit status 1): windsnap: no such":    "#!/bin/sh\necho starting >&2; echo 'windsnap: no such flag' >&2; exit 1",
		"it stopped (exit status 2): panic: out of range":  "#!/bin/sh\nprintf 'panic: out of range\\n\\ngoroutine 1\\n' >&2; exit 2",
		"it stopped (exit status 0)":                       "#!/bin/sh\nexit 0",
		"it stopped (exit status 75)":                      "#!/bin/sh\nexit 75",
		"it stopped (signal: killed): it hung, and had no": "#!/bin/sh\ntrap '' TERM; exec sleep 3600",
	} {
		data, grace := t.TempDir(), time.Minute
		if try(t, vfs.Default, data, "0.7.0", content); strings.Contains(want, "hung") {
			grace = time.Millisecond - time.Duration(WellWithin)
		}
		if failure, err := launchIn(t, data, grace); !errors.Is(err, errInstalled) || !strings.HasPrefix(failure, want) {
			t.Errorf("%q and %v, want %q", failure, err, want)
		}
	}
}

const crashing = "#!/bin/sh\necho >>$1/starts; exit 3"

func TestAProgramThatKeepsCrashingGoesBackUntilItIsFinal(t *testing.T) {
	data := t.TempDir()
	try(t, vfs.Default, data, "0.7.0", crashing)
	pass(t, data)
	failure, err := launchIn(t, data, 0)
	if starts := len(must.Get(os.ReadFile(filepath.Join(data, "starts")))); !errors.Is(err, errInstalled) || !strings.Contains(failure, "kept stopping") || starts != mostCrashes {
		t.Errorf("%q and %v after %d starts", failure, err, starts)
	}

	try(t, vfs.Default, data, "0.7.1", crashing)
	do(t, pass(t, data).MakeFinal())
	if _, err := launchIn(t, data, 0); err == nil || !strings.Contains(err.Error(), "release 0.7.1 is final") {
		t.Errorf("once final: %v", err)
	}
}

func TestADamagedProgramIsUnpackedAgainOrElseNotRun(t *testing.T) {
	for _, hasParts := range []bool{true, false} {
		data := t.TempDir()
		m := try(t, vfs.Default, data, "0.7.0", crashing)
		s := pass(t, data)
		do(t, os.WriteFile(s.programPath(m), []byte("#!/bin/sh\ntouch $1/damaged"), 0o700))
		if !hasParts {
			do(t, os.RemoveAll(s.partsDir(m.Sum)))
		}
		_, err := launchIn(t, data, 0)
		_, damagedErr := os.Stat(filepath.Join(data, "damaged"))
		if _, startsErr := os.Stat(filepath.Join(data, "starts")); !errors.Is(err, errInstalled) || damagedErr == nil || (startsErr == nil) != hasParts {
			t.Errorf("with parts %v: %v; the damaged one: %v; the sound one: %v", hasParts, err, damagedErr, startsErr)
		}
	}
}

func TestAnInstallAtTheSiteWinsUnlessItIsOlder(t *testing.T) {
	data := t.TempDir()
	try(t, vfs.Default, data, "0.7.0", crashing)
	pass(t, data)
	for _, c := range [][2]string{{"0.6.1", "0.7.0"}, {"0.8.0", "0.8.0"}} {
		s := must.Get(Begin(vfs.Default, data, Installed{Release: c[0], Formats: 6}))
		if p, _ := s.Running(); s.Release(p) != c[1] {
			t.Errorf("with %s installed, %s runs", c[0], s.Release(p))
		}
	}
}

func TestOnlyTheLastProgramAndTheLastFinalOneAreKept(t *testing.T) {
	data := t.TempDir()
	for _, release := range []string{"0.7.0", "0.7.1", "0.7.2", "0.7.3"} {
		m := try(t, vfs.Default, data, release, release)
		do(t, pass(t, data).Tidy(m))
	}
	if names := must.Get(os.ReadDir(filepath.Join(data, "programs"))); len(names) != 4 {
		t.Errorf("%v, want the choice, two programs and a body", names)
	}
	for _, want := range []string{"0.7.3", "0.7.2", "0.6.0"} {
		s := must.Get(Begin(vfs.Default, data, self))
		if p, _ := s.Running(); s.Release(p) != want || s.Formats() != 6 || (s.GoBack() == nil) != (want != "0.6.0") {
			t.Errorf("%s runs with formats %d, want %s", s.Release(p), s.Formats(), want)
		}
	}
}
