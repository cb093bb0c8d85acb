//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "windsnap-e2e-")
	if err != nil {
		panic(err)
	}
	program = filepath.Join(dir, "windsnap")
	status := 1
	if out, err := exec.Command("go", "build", "-o", program, "../../../cmd/windsnap").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build: %v\n%s", err, out)
	} else {
		status = m.Run()
	}
	os.RemoveAll(dir)
	os.Exit(status)
}

// session is one run of the program, in a process group of its own as under a shell.
type session struct {
	t     *testing.T
	cmd   *exec.Cmd
	stdin io.Writer
	done  chan struct{}

	mu     sync.Mutex
	output bytes.Buffer
}

func start(t *testing.T, args ...string) *session {
	t.Helper()
	s := &session{t: t, cmd: exec.CommandContext(t.Context(), program, args...), done: make(chan struct{})}
	s.cmd.Stdout, s.cmd.Stderr, s.cmd.SysProcAttr = s, s, &syscall.SysProcAttr{Setpgid: true}
	var err error
	if s.stdin, err = s.cmd.StdinPipe(); err == nil {
		err = s.cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = s.cmd.Wait()
		close(s.done)
	}()
	t.Cleanup(func() {
		if <-s.done; t.Failed() {
			t.Logf("windsnap %s:\n%s", strings.Join(args, " "), s.text())
		}
	})
	return s
}

func (s *session) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.Write(p)
}

func (s *session) text() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.String()
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// await waits until the program has printed something so many times.
func (s *session) await(text string, times int) {
	s.t.Helper()
	eventually(s.t, text, func() bool {
		select {
		case <-s.done:
			if strings.Count(s.text(), text) < times {
				s.t.Fatalf("it ended without printing %q", text)
			}
		default:
		}
		return strings.Count(s.text(), text) >= times
	})
}

// command types a line into `up --console`.
func (s *session) command(line string) {
	s.t.Helper()
	before := strings.Count(s.text(), "Done.")
	fmt.Fprintln(s.stdin, line)
	s.await("Done.", before+1)
}

// signal reaches the whole group, as Ctrl-C does.
func (s *session) signal(sig syscall.Signal) {
	if err := syscall.Kill(-s.cmd.Process.Pid, sig); err != nil {
		s.t.Fatal(err)
	}
}

func (s *session) status() int {
	<-s.done
	return s.cmd.ProcessState.ExitCode()
}

// nodesIn counts the processes that work in a cluster's folder.
func nodesIn(dir string) (count int) {
	links, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range links {
		if cwd, _ := os.Readlink(link); strings.HasPrefix(cwd, dir+"/") {
			count++
		}
	}
	return count
}

func long(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute")
	}
	t.Parallel()
}
