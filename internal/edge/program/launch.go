package program

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/must"
)

const (
	// launchVariable has a launch, as JSON, in the child's environment.
	launchVariable = "WINDSNAP_LAUNCH"
	// switchStatus is the exit status of a child that has chosen another program.
	switchStatus = 75

	// A program that is not final goes back after mostCrashes, unless it has run for settledAfter between two.
	mostCrashes  = 3
	settledAfter = 10 * time.Minute
	// stopsWithin is less than systemd waits.
	stopsWithin = 25 * time.Second
)

// ErrSwitch ends a program that has chosen another.
var ErrSwitch = errors.New("another program is to run")

type launch struct {
	Installed Installed
	Running   Program
}

// Launcher starts the program that a data folder has chosen.
type Launcher struct {
	Data string
	Self Installed
	// Args are a child's, and Stderr takes its log.
	Args   []string
	Stderr io.Writer
	// Work is this very program's work as an edge.
	Work func(context.Context, *Store) error

	// grace is how long beyond its own limit a child has to end its trial, and rest the pause after a crash. Tests shorten them.
	grace, rest time.Duration
}

// Run returns when ctx ends, or when a program fails that has no way back. It may replace or end the process.
func (l Launcher) Run(ctx context.Context) error {
	if text := os.Getenv(launchVariable); text != "" {
		return l.runAsChild(ctx, text)
	}
	if dir := filepath.Join(l.Data, datadir.Programs); isAnothers(dir) { // Or the service could have root run what it likes.
		return fmt.Errorf("%s belongs to another user: run the edge as that one, as its service does", dir)
	}
	l.grace, l.rest = cmp.Or(l.grace, time.Minute), cmp.Or(l.rest, time.Second)
	for crashes := 0; ctx.Err() == nil; {
		s, err := Begin(vfs.Default, l.Data, l.Self)
		if err != nil {
			slog.Error("could not read or write which program is to run", "error", err)
		}
		if s.running.isInstalled() {
			return l.runHere(ctx, s)
		}
		began := time.Now()
		err = l.supervise(ctx, s)
		if errors.Is(err, ErrSwitch) {
			crashes = 0
			continue
		}
		if !chans.Sleep(ctx, l.rest) { // systemd signals the child too, which may end first.
			break
		}
		if crashes++; time.Since(began) > settledAfter {
			crashes = 1
		}
		hasGoneBack, err := l.blame(s.running, err, crashes)
		if err != nil {
			return err
		} else if hasGoneBack {
			crashes = 0
		}
	}
	return nil
}

// runHere becomes a new process before it launches another program, which frees all that the work has held.
func (l Launcher) runHere(ctx context.Context, s *Store) error {
	if err := l.Work(ctx, s); !errors.Is(err, ErrSwitch) {
		return err
	}
	self, err := os.Executable()
	if err != nil || ctx.Err() != nil {
		return err
	}
	return syscall.Exec(self, os.Args, os.Environ())
}

func (l Launcher) runAsChild(ctx context.Context, text string) error {
	var given launch
	if err := json.Unmarshal([]byte(text), &given); err != nil {
		return fmt.Errorf("read $%s: %w", launchVariable, err)
	}
	s, err := open(vfs.Default, l.Data, given.Installed)
	if err != nil {
		return err
	}
	if s.running = given.Running; !s.running.is(s.choice.State().Trying) {
		s.choice.Fail("its start could not be recorded")
	}
	if err = l.Work(ctx, s); errors.Is(err, ErrSwitch) {
		os.Exit(switchStatus)
	}
	return err
}

var errUnusable = errors.New("its file can't be used")

// supervise runs a child to its end, and says what that was. It never returns nil.
func (l Launcher) supervise(ctx context.Context, s *Store) error {
	m := s.running.manifest()
	if err := cmp.Or(s.Unpack(ctx, m), os.Chmod(s.programPath(m), 0o700)); err != nil {
		return fmt.Errorf("%w: %w", errUnusable, err)
	}
	var words lastWords
	cmd := exec.CommandContext(ctx, s.programPath(m), l.Args...)
	cmd.Args[0], cmd.Env = os.Args[0], append(os.Environ(), launchVariable+"="+string(must.Get(json.Marshal(launch{l.Self, s.running}))))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, io.MultiWriter(&words, unfailing{l.Stderr})
	cmd.Cancel, cmd.WaitDelay, cmd.SysProcAttr = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopsWithin, endWithParent()
	runtime.LockOSThread() // The child ends with the thread that has started it.
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("it did not start: %w", errors.Unwrap(err))
	}
	limit := time.Duration(s.running.Trial+WellWithin) + l.grace
	watchdog := time.AfterFunc(limit, func() {
		if now, _ := open(vfs.Default, l.Data, l.Self); !s.running.is(new(now.choice.State().Kept)) { // So also if it has failed, and can't stop.
			words.say(fmt.Sprintf("it hung, and had not ended its trial after %s", limit))
			_ = cmd.Process.Kill() // It may just have ended.
		}
	})
	defer watchdog.Stop()
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() == switchStatus {
		if now, _ := open(vfs.Default, l.Data, l.Self); now.choice.State().Starts == 0 { // Or else it has chosen nothing.
			return ErrSwitch
		}
	}
	return fmt.Errorf("it stopped (%v)%s", cmd.ProcessState, words.String())
}

// blame goes back from a program that has failed, if that is due. It returns an error if there is nothing to run.
func (l Launcher) blame(p Program, cause error, crashes int) (hasGoneBack bool, _ error) {
	s, _ := open(vfs.Default, l.Data, l.Self)
	s.running = p
	state, release, isUnusable := s.choice.State(), s.Release(p), errors.Is(cause, errUnusable)
	slog.Error("the program has failed", "release", release, "error", cause)
	if !p.is(&state.Kept) {
		if p.is(state.Trying) {
			s.choice.Fail(cause.Error())
		}
		return true, nil
	}
	before := state.Kept.Before
	if before == nil && isUnusable && state.Kept.Formats <= l.Self.Formats {
		before = &Program{} // Its farm's order brings the program again.
	}
	switch {
	case before == nil:
		return false, fmt.Errorf("release %s is final, and %w. If that goes on, install it or a later one here", release, cause)
	case crashes < mostCrashes && !isUnusable:
		return false, nil
	}
	if err := s.choice.Keep(*before); err != nil || isUnusable {
		return true, err
	}
	s.choice.Refuse(p, fmt.Sprintf("it kept stopping after its trial. The last time, %v", cause))
	return true, nil
}

// unfailing drops what can't be written. An error would close the child's pipe, which kills it at its next line.
type unfailing struct{ io.Writer }

func (w unfailing) Write(p []byte) (int, error) {
	_, _ = w.Writer.Write(p)
	return len(p), nil
}

// lastWords picks from a child's log the line that says why it has ended.
type lastWords struct {
	mu         sync.Mutex
	line, last []byte
	cause      string
}

func (w *lastWords) Write(p []byte) (int, error) {
	const most = 300
	w.mu.Lock()
	defer w.mu.Unlock()
	for text := range bytes.Lines(p) {
		if w.line = append(w.line, text[:min(len(text), most-len(w.line))]...); text[len(text)-1] != '\n' {
			continue
		}
		if bytes.HasPrefix(w.line, []byte("panic: ")) || bytes.HasPrefix(w.line, []byte("fatal error: ")) {
			w.cause = cmp.Or(w.cause, string(w.line))
		}
		w.last, w.line = w.line, w.last[:0]
	}
	return len(p), nil
}

func (w *lastWords) say(cause string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cause = cause
}

func (w *lastWords) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if text := strings.TrimSpace(strings.ToValidUTF8(cmp.Or(w.cause, string(w.last)), "")); text != "" {
		return ": " + text
	}
	return ""
}
