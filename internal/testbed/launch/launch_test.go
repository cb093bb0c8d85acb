package launch

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func prepareText(t *testing.T, text string) (*Layout, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "fleet.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	fleet, err := LoadFleet(file)
	if err != nil {
		return nil, err
	}
	l, err := Prepare(t.TempDir(), fleet)
	if err == nil {
		t.Cleanup(l.Release)
	}
	return l, err
}

func TestWrongFleetFilesAreRefusedInPlainWords(t *testing.T) {
	for text, want := range map[string]string{
		"edge = 3":                                 `line 1: there is no setting called "edge"`,
		"farms = 0":                                "farms must be from 1 to 200",
		"turbines = 2\ngenerators = 3":             "generators must be from 0 to 2",
		"[[place]]\nnodes = 'hq-*'":                "needs a pattern and hosts",
		"[[place]]\nnodes = 'hq-*'\nhosts = ['a']": "no place matches the node f1-link-1",
		"relays = true\n[[place]]\nnodes = '*'\nhosts = ['a']": "one machine only",
	} {
		if _, err := prepareText(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", text, want, err)
		}
	}
}

func TestNodesAreDealtToHosts(t *testing.T) {
	prepared := must.Get(prepareText(t, `
hq = 3
farms = 2
edges = 2
turbines = 10
generators = 3
link.off = true
place = [
  {nodes = "hq-*", hosts = ["10.0.0.{1..3}"]},
  {nodes = "*-edge-*", hosts = ["edge{08..11}"]},
  {nodes = "*", hosts = ["a", "b"]},
]`))
	l := must.Get(Open(prepared.Dir))
	edge := l.Node("f2-edge-2")
	s := must.Get(settings.Load[settings.Edge](l.Path(edge, settingsFile)))
	if edge.URL() != "https://edge11:7401" || s.Listen != ":7400" || s.Peers["f2-edge-1"] != "edge10:7400" || len(s.Peers) != 2 || s.HQ[2] != "10.0.0.3:7400" {
		t.Errorf("%s has the settings %+v", edge.URL(), s)
	}
	if err := must.Get(trust.Load(s.Data)).Certificate().Leaf.VerifyHostname("edge11"); err != nil {
		t.Error(err)
	}
	var turbines []int
	for _, n := range l.Find(Generator, 2) {
		turbines = append(turbines, must.Get(trust.Load(l.Path(n, dataDir))).Identity().Turbines...)
	}
	if !slices.Equal(turbines, []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}) || l.Node("f2-sim-1").Host != "b" {
		t.Errorf("the generators have the turbines %v", turbines)
	}
	if _, err := Prepare(l.Dir, Default()); err == nil {
		t.Error("a cluster was prepared over another")
	}
}

func TestTwoClustersNeverShareAPort(t *testing.T) {
	var a, b ports
	defer a.release()
	defer b.release()
	if a.claim(5) != nil || b.claim(5) != nil {
		t.Fatal("no block is free")
	}
	taken := map[string]bool{}
	for range 2 * blockSize {
		taken[must.Get(a.take())], taken[must.Get(b.take())] = true, true
	}
	if len(taken) != 4*blockSize {
		t.Errorf("%d ports differ, of %d", len(taken), 4*blockSize)
	}
}

// The test's process is the node "caller", and an echo server behind a relay is "echo".
func TestCutOffStopsFlowsToAndFromANode(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("cutting off needs Linux")
	}
	var free ports
	defer free.release()
	port := Port{Bind: must.Get(free.take()), Dial: must.Get(free.take())}
	streams, packets := must.Get(net.Listen("tcp", port.Bind)), must.Get(net.ListenPacket("udp", port.Bind))
	defer streams.Close()
	defer packets.Close()
	go func() {
		for conn, err := streams.Accept(); err == nil; conn, err = streams.Accept() {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}()
	go func() {
		b := make([]byte, 1)
		for _, from, err := packets.ReadFrom(b); err == nil; _, from, err = packets.ReadFrom(b) {
			_, _ = packets.WriteTo(b, from)
		}
	}()
	s := newSwitchboard()
	defer s.close()
	if err := s.add("echo", port); err != nil {
		t.Fatal(err)
	}
	s.follow("caller", os.Getpid())
	s.follow("echo", os.Getppid())
	s.follow("bystander", os.Getppid())

	answers := func(conn net.Conn, within time.Duration) bool {
		must.Get(conn.Write([]byte{1}))
		_ = conn.SetReadDeadline(time.Now().Add(within))
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	}
	for _, node := range []string{"caller", "echo", "bystander"} {
		for _, network := range []string{"tcp", "udp"} {
			old := must.Get(net.Dial(network, port.Dial))
			if !answers(old, time.Minute) {
				t.Fatalf("%s does not pass", network)
			}
			if err := s.setCut(node, true); err != nil {
				t.Fatal(err)
			}
			fresh := must.Get(net.Dial(network, port.Dial))
			passes, wait := node == "bystander", 100*time.Millisecond
			if passes {
				wait = time.Minute
			}
			if answers(old, wait) != passes || answers(fresh, wait) != passes {
				t.Errorf("with %s cut off, %s passing must be %t", node, network, passes)
			}
			if s.setCut(node, false) != nil || !answers(old, time.Minute) || !answers(fresh, time.Minute) {
				t.Errorf("%s does not resume", network)
			}
			old.Close()
			fresh.Close()
		}
	}
}
