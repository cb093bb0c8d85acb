package launch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
)

// lifelineVariable tells a node that descriptor 3 is a pipe which only its launcher holds open.
const lifelineVariable = "WINDSNAP_LIFELINE"

// EndWithLauncher makes this process exit when the launcher that started it is gone,
// however that ended. It does nothing in a process that no launcher started.
func EndWithLauncher() {
	if os.Getenv(lifelineVariable) == "" {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(3, "lifeline"))
		os.Exit(1)
	}()
}

// process is one life of a node.
type process struct {
	cmd   *exec.Cmd
	stdin io.Writer
	meant atomic.Bool   // The launcher ended it.
	done  chan struct{} // Closed once cmd.ProcessState is set.
	// endRation, if set, returns once the process runs freely again. The cluster's lock guards it.
	endRation func()
}

func (p *process) running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// spawn starts a node. If it ends unasked, the cluster fails.
func (c *Cluster) spawn(n *Node) (*process, error) {
	const appending = os.O_CREATE | os.O_WRONLY | os.O_APPEND
	log, err := os.OpenFile(c.Path(n, LogFile), appending, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	output, err := os.OpenFile(c.Path(n, OutputFile), appending, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()

	program := c.program
	if n.Role == Edge || n.Role == HQ {
		program = cmp.Or(c.Engine, program)
	}
	cmd := exec.Command(program, c.arguments(n)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.Path(n, ""), output, log
	cmd.Env, cmd.ExtraFiles = append(os.Environ(), lifelineVariable+"=3"), []*os.File{c.lifeline[0]}
	if n.Role == Edge {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", c.Fleet.EdgeThreads()))
	}
	if c.Fleet.PowerSwitches && (n.Role == Edge || n.Role == HQ) {
		cmd.Env = append(cmd.Env, powerVariable+"=1")
	}
	ownGroup(cmd)
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = c.startOnItsCores(n, cmd)
	}
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", n.Name, err)
	}
	p := &process{cmd: cmd, stdin: stdin, done: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState says how it ended.
		if !p.meant.Load() {
			c.fail(fmt.Errorf("%s stopped by itself (%v). The end of %s:\n%s", n.Name, cmd.ProcessState, c.Path(n, LogFile), logEnd(c.Path(n, LogFile))))
		}
		close(p.done)
	}()
	return p, nil
}

// EdgeThreads returns how many threads of an edge may compute at once.
func (f *Fleet) EdgeThreads() int { return cmp.Or(f.EdgeCores, 2) }

// startOnItsCores deals the launcher's cores to the edges in turn. Edges share only if there are too few.
func (c *Cluster) startOnItsCores(n *Node, cmd *exec.Cmd) error {
	cores := c.Fleet.EdgeCores
	if n.Role != Edge || cores == 0 {
		return cmd.Start()
	}
	edges := slices.DeleteFunc(c.Find(Edge, 0), func(edge *Node) bool { return edge.Host != n.Host })
	return startOnCores(cmd, slices.Index(edges, n)*cores, cores)
}

// end asks the process to stop, and kills it when ctx ends.
func (p *process) end(ctx context.Context) {
	p.meant.Store(true)
	// These fail only for a process that has ended already.
	if ctx.Err() == nil {
		_ = p.cmd.Process.Signal(os.Interrupt)
		_ = freeze(p.cmd.Process, false)
	}
	select {
	case <-p.done:
	case <-ctx.Done():
		_ = p.cmd.Process.Kill()
		<-p.done
	}
}

func (p *process) kill() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	p.end(ctx)
}

// logEnd returns the last lines of a log, or the first lines of a crash in it.
func logEnd(path string) []byte {
	const lines = 15
	text, _ := os.ReadFile(path)
	crash := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	all := bytes.Split(bytes.TrimSpace(text[max(crash, 0):]), []byte("\n"))
	if crash >= 0 {
		all = all[:min(lines, len(all))]
	}
	return bytes.Join(all[max(0, len(all)-lines):], []byte("\n"))
}
