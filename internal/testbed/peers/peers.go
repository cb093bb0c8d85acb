// Package peers runs others' servers, for tests: node-opcua and pymodbus as turbines, MinIO and Mosquitto. A test that needs one which is not installed is skipped.
package peers

import (
	"bufio"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Login is the login.toml that the OPC UA server takes, and Password is the one in it.
const (
	Password = "tall tower"
	Login    = "user = 'reader'\npassword = '" + Password + "'\n"
)

// debianPython is the one that Debian's packages are for.
const debianPython = "/usr/bin/python3"

// Server is a turbine's, on loopback. It ends with its test.
type Server struct {
	Host string // With its port.
	// Fingerprint is that of an OPC UA server's certificate.
	Fingerprint string

	t       testing.TB
	command []string
	stop    func()

	mu       sync.Mutex
	requests []string
}

func testdata(name string) string {
	folder := must.Get(exec.Command("go", "list", "-f", "{{.Dir}}", "github.com/windsnap/windsnap/internal/testbed/peers").Output())
	return filepath.Join(strings.TrimSpace(string(folder)), "testdata", name)
}

// OPCUA starts testdata/turbine.js on a host and port. It trusts the clients with some certificates.
func OPCUA(t testing.TB, host string, certificates ...[]byte) *Server {
	if _, err := os.Stat(testdata("node_modules")); err != nil {
		t.Skip("needs node-opcua: run npm ci in internal/testbed/peers/testdata")
	}
	folder := t.TempDir()
	trusted := filepath.Join(folder, "trusted", "certs")
	must.Do(os.MkdirAll(trusted, 0o700))
	for _, der := range certificates {
		file := must.Get(os.CreateTemp(trusted, "*.pem"))
		must.Do(pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: der}))
		must.Do(file.Close())
	}
	return start(t, host, "node", testdata("turbine.js"), folder)
}

// Modbus starts testdata/turbine.py on a host and port.
func Modbus(t testing.TB, host string) *Server {
	if exec.Command(debianPython, "-c", "from pymodbus.constants import Endian; Endian.Big; import pymodbus.server.async_io").Run() != nil {
		t.Skip("needs pymodbus 3.0, as in Debian 12's python3-pymodbus and python3-serial-asyncio")
	}
	return start(t, host, debianPython, testdata("turbine.py"))
}

// FreeHost returns a loopback address and port that are the test's own.
func FreeHost(t testing.TB) string {
	claim := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer claim.Close()
	return claim.Addr().String()
}

func start(t testing.TB, host, program, script string, more ...string) *Server {
	_, port, _ := net.SplitHostPort(host)
	s := &Server{Host: host, t: t, command: append([]string{program, script, port}, more...)}
	s.Start()
	return s
}

// Start starts a server again that has been killed.
func (s *Server) Start() {
	cmd := exec.Command(s.command[0], s.command[1:]...)
	cmd.Stderr = s.t.Output()
	must.Get(cmd.StdinPipe()) // It ends when that closes, as it does if the test is killed.
	lines, ready := bufio.NewScanner(must.Get(cmd.StdoutPipe())), make(chan string, 1)
	must.Do(cmd.Start())
	s.stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	s.t.Cleanup(s.stop)
	go func() {
		defer close(ready)
		for lines.Scan() {
			switch word, rest, _ := strings.Cut(lines.Text(), " "); word {
			case "ready":
				ready <- rest
			case "request":
				s.mu.Lock()
				s.requests = append(s.requests, rest)
				s.mu.Unlock()
			}
		}
	}()
	var isReady bool
	if s.Fingerprint, isReady = <-ready; !isReady {
		s.t.Fatalf("%v ended before it was ready", s.command)
	}
}

// Kill ends the server at once.
func (s *Server) Kill() { s.stop() }

// Requests lists the services or function codes that clients have used, in sorted order.
func (s *Server) Requests() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(s.requests)))
}
