package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const simulation = "github.com/windsnap/windsnap/internal/testbed/simulation"

// player runs a package's tests on the changed runtime, each in a process of its own.
type player struct {
	dir    string // Scratch space, which holds the program.
	source string // The package's folder, where its tests expect to run.
	limit  time.Duration
}

// outcome is how one run ended.
type outcome struct {
	trace  []byte
	failed bool
	// lateOnly says that it failed only because alerts were shown late.
	lateOnly bool
}

// realTime matches the only part of a test's output that isn't in virtual time.
var realTime = regexp.MustCompile(`(?m)^(\s*--- .*) \([0-9.]+s\)$`)

// build compiles a package's tests into dir. Each run is stopped after limit.
func build(ctx context.Context, pkg, dir string, limit time.Duration) (*player, error) {
	goroot, err := runGo(ctx, "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	source, err := runGo(ctx, "list", "-f", "{{.Dir}}", pkg)
	if err != nil {
		return nil, err
	}
	overlay, err := writeOverlay(goroot, dir)
	if err != nil {
		return nil, err
	}
	p := &player{dir: dir, source: source, limit: limit}
	_, err = runGo(ctx, "test", "-c", "-vet=off", "-overlay", overlay, "-o", p.program(), pkg)
	return p, err
}

func (p *player) program() string { return filepath.Join(p.dir, "tests.exe") }

func runGo(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", args[0], err)
	}
	return strings.TrimSpace(string(out)), nil
}

// seedArgs makes the simulation play one seed and print its logs.
func seedArgs(seed uint64) []string {
	return []string{"-follow", "-test.run=^TestSeeds$", fmt.Sprint("-seeds=", seed), "-draw=" + *kinds, fmt.Sprint("-answers=", wantsAnswers())}
}

func storyArgs(name string) []string { return []string{"-follow", "-test.run=^" + name + "$"} }

var errNoVirtualTime = errors.New("ran nothing in virtual time")

// play runs the tests that args select. Each number for order gives another order of goroutines.
func (p *player) play(ctx context.Context, order uint64, args ...string) (outcome, error) {
	// Every process draws the same names for temporary files, so each needs a folder of its own.
	temp, err := os.MkdirTemp(p.dir, "run")
	if err != nil {
		return outcome{}, err
	}
	defer os.RemoveAll(temp)

	limited, cancel := context.WithTimeout(ctx, p.limit)
	defer cancel()
	cmd := exec.CommandContext(limited, p.program(), append([]string{"-test.v"}, args...)...)
	cmd.Dir = p.source
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT="+*memory, "GODEBUG=asyncpreemptoff=1",
		"TMPDIR="+temp, fmt.Sprint("WINDSNAP_ORDER=", order))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // It prints its stacks.
	cmd.WaitDelay = 10 * time.Second
	output, err := cmd.CombinedOutput()

	var exit *exec.ExitError
	failed := errors.As(err, &exit)
	switch {
	case ctx.Err() != nil:
		return outcome{}, ctx.Err()
	case err != nil && !failed:
		return outcome{}, err
	case !failed && !bytes.Contains(output, []byte("schedule: ")):
		return outcome{}, fmt.Errorf("%v %w:\n%s", args, errNoVirtualTime, output)
	case failed && limited.Err() != nil:
		output = fmt.Appendf(output, "stopped at the limit of %v\n", p.limit)
	}
	lateOnly := failed && exit.ExitCode() == 1 && bytes.Contains(output, []byte("verdict: late only")) // A panic's status is 2.
	return outcome{trace: realTime.ReplaceAll(output, []byte("$1")), failed: failed, lateOnly: lateOnly}, nil
}
