//go:build linux && release

// These tests build the packages and run real clusters, which takes a few minutes:
//
//	go test -tags release ./packaging
package main

import (
	"bytes"
	"debug/buildinfo"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// output runs a command that must succeed, and returns its standard output.
func output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var problems bytes.Buffer
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd.Args, err, out, &problems)
	}
	return string(out)
}

func run(t testing.TB, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	return output(t, cmd)
}

func demo(t *testing.T, program string) {
	if out := run(t, t.TempDir(), program, "demo", "--exit"); !strings.Contains(out, "is complete") {
		t.Errorf("the demo said:\n%s", out)
	}
}

// verifyUnits checks the services in an unpacked package, and that their program is in it.
func verifyUnits(t *testing.T, root string) {
	// The package does not hold the system's own units, and some faults are only warnings.
	out, err := exec.CommandContext(t.Context(), "systemd-analyze", "verify", "--root", root, "--recursive-errors=no", "--man=no",
		"windsnap-edge.service", "windsnap-hq.service").CombinedOutput()
	if err != nil || len(out) > 0 {
		t.Errorf("%v: %s", err, out)
	}
}

func TestRelease(t *testing.T) {
	t.Parallel()
	dist, fromDeb, fromArchive := t.TempDir(), t.TempDir(), t.TempDir()
	run(t, "..", "go", "run", "./packaging", "-version", "1.2.3-rc1", "-out", dist)
	run(t, dist, "sha256sum", "--check", "SHA256SUMS")
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		run(t, dist, "dpkg-deb", "--extract", "windsnap_1.2.3-rc1_"+arch+".deb", filepath.Join(fromDeb, arch))
		run(t, dist, "tar", "xzf", "windsnap-1.2.3-rc1-linux-"+arch+".tar.gz", "-C", fromArchive)
		run(t, dist, "diff", "-r", filepath.Join(fromDeb, arch, "usr"), filepath.Join(fromArchive, "windsnap-1.2.3-rc1-linux-"+arch, "usr"))
		program := must.Get(elf.NewFile(bytes.NewReader(must.Get(os.ReadFile(filepath.Join(fromDeb, arch, "usr/bin/windsnap"))))))
		if program.Machine != machine || program.Section(".interp") != nil {
			t.Errorf("the program for %s is for %v, or is not static", arch, program.Machine)
		}
		wants := []string{"== Go ", "== preact ", "Apache License", "Redistribution and use"}
		for _, module := range must.Get(buildinfo.ReadFile(filepath.Join(fromDeb, arch, "usr/bin/windsnap"))).Deps {
			wants = append(wants, "== "+module.Path+" "+module.Version)
		}
		licences := string(must.Get(os.ReadFile(filepath.Join(fromDeb, arch, noticesPath))))
		for _, want := range wants {
			if !strings.Contains(licences, want) {
				t.Errorf("the notices for %s lack %q", arch, want)
			}
		}
	}
	program := filepath.Join(fromDeb, runtime.GOARCH, "usr/bin/windsnap")
	if got := run(t, dist, program, "version"); !strings.HasPrefix(got, "windsnap 1.2.3-rc1 linux/") {
		t.Errorf("the version is %q", got)
	}
	t.Run("systemd accepts the units", func(t *testing.T) { verifyUnits(t, filepath.Join(fromDeb, runtime.GOARCH)) })
	t.Run("the package runs the demo", func(t *testing.T) { demo(t, program) })
	t.Run("a rolling restart misses no alert", func(t *testing.T) { rollingRestart(t, program) })
}

// A clone has only what is committed.
func TestACloneRunsTheDemo(t *testing.T) {
	dir, bin := t.TempDir(), t.TempDir()
	run(t, dir, "git", "clone", "--quiet", "file://"+must.Get(filepath.Abs("..")), "clone")
	install := exec.CommandContext(t.Context(), "go", "install", "-trimpath", "./cmd/windsnap")
	install.Dir, install.Env = filepath.Join(dir, "clone"), append(os.Environ(), "GOBIN="+bin, "CGO_ENABLED=0")
	output(t, install)
	if err := os.RemoveAll(install.Dir); err != nil {
		t.Fatal(err)
	}
	demo(t, filepath.Join(bin, "windsnap"))
}
