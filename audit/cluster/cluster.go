// Package cluster starts real windsnap processes with "windsnap up", and works on them as
// a user can: through layout.json, the settings files, the console and the HTTP API.
package cluster

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/windsnap/windsnap/client"
)

// Generator is the node whose certificate the audit's batch gateways use. It never runs.
const Generator = "f1-sim-1"

// Machine is a headquarters machine or an edge.
type Machine struct {
	Name string
	API  *client.API // Reaches this machine only.
	Web  string
	// The addresses of an edge's three ways in.
	Ingest, Influx, MQTT string
}

// Cluster is a running cluster of one farm.
type Cluster struct {
	Dir       string
	Token     string
	HQ, Edges []*Machine

	// Alive ends when the launcher does, as it does when any node crashes. Its cause has the launcher's last words.
	Alive context.Context

	picked   []string // By FreeAddress.
	launcher *exec.Cmd
	console  sync.Mutex // Held from a line until its answer.
	input    io.Writer
	answers  chan string
}

// Start starts a cluster in a new folder under dir. The generator's certificate is for the
// given number of turbines. The caller stops the cluster.
func Start(ctx context.Context, program, dir string, hq, edges, turbines int) (*Cluster, error) {
	fleet := filepath.Join(dir, "fleet.toml")
	text := fmt.Appendf(nil, "hq = %d\nedges = %d\nturbines = %d\nfaults = true\nrelays = true\npower_switches = true\n", hq, edges, turbines)
	if err := os.WriteFile(fleet, text, 0o600); err != nil {
		return nil, err
	}
	// Another cluster may take the ports between preparing and starting.
	var failures []error
	for try := range 5 {
		c := &Cluster{Dir: filepath.Join(dir, fmt.Sprint("cluster", try+1))}
		if err := c.prepare(ctx, program, fleet); err != nil {
			return nil, err
		}
		err := c.launch(ctx, program)
		if err == nil {
			return c, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func (c *Cluster) prepare(ctx context.Context, program, fleet string) error {
	said, err := exec.CommandContext(ctx, program, "up", fleet, "--dir", c.Dir, "--prepare").CombinedOutput()
	if err != nil {
		return fmt.Errorf("prepare the cluster: %w: %s", err, said)
	}
	token, err := os.ReadFile(filepath.Join(c.Dir, "admin", "token"))
	if err != nil {
		return err
	}
	c.Token = strings.TrimSpace(string(token))
	text, err := os.ReadFile(filepath.Join(c.Dir, "layout.json"))
	if err != nil {
		return err
	}
	var layout struct {
		Nodes []struct {
			Name, Role  string
			Web, Ingest struct{ Dial string }
		}
	}
	if err := json.Unmarshal(text, &layout); err != nil {
		return fmt.Errorf("read layout.json: %w", err)
	}
	for _, node := range layout.Nodes {
		m := &Machine{Name: node.Name, Web: node.Web.Dial, Ingest: node.Ingest.Dial}
		switch node.Role {
		case "hq":
			c.HQ = append(c.HQ, m)
		case "edge":
			c.Edges = append(c.Edges, m)
			err = c.openFieldPorts(m)
		default:
			continue
		}
		if err != nil {
			return err
		}
		m.API, err = c.Client(m)
		if err != nil {
			return err
		}
	}
	return c.dropGenerator(text)
}

// dropGenerator writes the layout without it. What it sent before it was stopped would raise alerts that no record explains.
func (c *Cluster) dropGenerator(text []byte) error {
	var layout map[string]json.RawMessage
	var nodes []map[string]any
	if err := errors.Join(json.Unmarshal(text, &layout), json.Unmarshal(layout["nodes"], &nodes)); err != nil {
		return fmt.Errorf("read layout.json: %w", err)
	}
	var err error
	layout["nodes"], err = json.Marshal(slices.DeleteFunc(nodes, func(node map[string]any) bool { return node["name"] == Generator }))
	if err != nil {
		return err
	}
	text, err = json.Marshal(layout)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Dir, "layout.json"), text, 0o600)
}

// openFieldPorts turns on line protocol and MQTT in an edge's settings.
func (c *Cluster) openFieldPorts(edge *Machine) error {
	path := filepath.Join(c.Dir, edge.Name, "settings.toml")
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	edge.Influx = c.FreeAddress()
	edge.MQTT = c.FreeAddress()
	return os.WriteFile(path, fmt.Appendf(nil, "influx = %q\nmqtt = %q\n%s", edge.Influx, edge.MQTT, settings), 0o600)
}

// FreeAddress picks a port below those that the system deals out, so that no outgoing
// connection takes it while its edge is down. It picks none twice.
func (c *Cluster) FreeAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", 20000+rand.IntN(12000))
		if slices.Contains(c.picked, address) {
			continue
		}
		c.picked = append(c.picked, address)
		listener, err := net.Listen("tcp", address)
		if err == nil {
			listener.Close()
			return address
		}
	}
}

func (c *Cluster) launch(ctx context.Context, program string) error {
	c.launcher = exec.Command(program, "up", "--dir", c.Dir, "--console")
	input, err := c.launcher.StdinPipe()
	if err != nil {
		return err
	}
	output, err := c.launcher.StdoutPipe()
	if err != nil {
		return err
	}
	c.launcher.Stderr = c.launcher.Stdout
	c.input = input
	if err := c.launcher.Start(); err != nil {
		return err
	}
	alive, end := context.WithCancelCause(ctx)
	c.Alive = alive
	c.answers = make(chan string, 1)
	go func() { end(c.listen(output)) }()
	if _, err := c.answer(); err != nil {
		c.Stop()
		return fmt.Errorf("start the cluster: %w", err)
	}
	return nil
}

// listen passes on the launcher's answers until it ends, and returns all that it said after the last.
func (c *Cluster) listen(output io.Reader) error {
	var words []string
	for lines := bufio.NewScanner(output); lines.Scan(); {
		line := lines.Text()
		words = append(words, line)
		if strings.HasPrefix(line, "Ready.") || strings.HasPrefix(line, "Done") || strings.HasPrefix(line, "Not done") {
			c.answers <- line
			words = nil
		}
	}
	return fmt.Errorf("the cluster in %s ended by itself:\n%s", c.Dir, strings.Join(words, "\n"))
}

func (c *Cluster) answer() (string, error) {
	select {
	case line := <-c.answers:
		return line, nil
	case <-c.Alive.Done():
		return "", context.Cause(c.Alive)
	}
}

// Do types a verb on the console, once for each subject.
func (c *Cluster) Do(verb string, subjects ...string) error {
	c.console.Lock()
	defer c.console.Unlock()
	for _, subject := range subjects {
		if _, err := fmt.Fprintln(c.input, verb, subject); err != nil {
			return fmt.Errorf("%s %s: %w", verb, subject, err)
		}
		answer, err := c.answer()
		if err != nil {
			return fmt.Errorf("%s %s: %w", verb, subject, err)
		}
		if !strings.HasPrefix(answer, "Done") {
			return fmt.Errorf("%s %s: %s", verb, subject, answer)
		}
	}
	return nil
}

// Client returns an API that tries the given machines in turn.
func (c *Cluster) Client(machines ...*Machine) (*client.API, error) {
	options := client.APIOptions{Token: c.Token}
	for _, m := range machines {
		options.Addresses = append(options.Addresses, m.Web)
	}
	return client.NewAPI(options)
}

// Stop ends every process of the cluster.
func (c *Cluster) Stop() {
	_ = c.launcher.Process.Signal(os.Interrupt) // It may have ended already.
	_ = c.launcher.Wait()
}

// Names returns the machines' names.
func Names(machines []*Machine) []string {
	var names []string
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return names
}
