package peers

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Broker is Mosquitto, on loopback. It keeps nothing over a restart, and ends with its test.
type Broker struct {
	Host string // With its port.
	// URL has a user who may publish under windsnap/, and nowhere else.
	URL string

	t               testing.TB
	program, config string
	stop            func()
}

// Mosquitto starts one, with some more lines in its settings.
func Mosquitto(t testing.TB, more ...string) *Broker {
	onPath, _ := exec.LookPath("mosquitto")
	program, err := exec.LookPath(cmp.Or(onPath, "/usr/sbin/mosquitto"))
	if _, clientErr := exec.LookPath("mosquitto_sub"); err != nil || clientErr != nil {
		t.Skip("needs Mosquitto, as in Debian's mosquitto and mosquitto-clients")
	}
	folder := t.TempDir()
	b := &Broker{Host: FreeHost(t), t: t, program: program, config: filepath.Join(folder, "mosquitto.conf")}
	b.URL = "mqtt://" + url.UserPassword("writer", Password).String() + "@" + b.Host
	host, port, _ := net.SplitHostPort(b.Host)
	passwords, rights := filepath.Join(folder, "passwords"), filepath.Join(folder, "rights")
	must.Do(exec.Command("mosquitto_passwd", "-c", "-b", passwords, "writer", Password).Run())
	must.Do(os.WriteFile(rights, []byte("topic read #\nuser writer\ntopic write windsnap/#\n"), 0o600))
	const text = "user %s\nlistener %s %s\nallow_anonymous true\npassword_file %s\nacl_file %s\nmax_queued_messages 0\nlog_dest none\n%s\n"
	must.Do(os.WriteFile(b.config, fmt.Appendf(nil, text, must.Get(user.Current()).Username, port, host, passwords, rights, strings.Join(more, "\n")), 0o600))
	b.Start()
	return b
}

// Start starts it again, after Kill.
func (b *Broker) Start() {
	cmd := exec.Command(b.program, "-c", b.config)
	cmd.Stderr = b.t.Output()
	must.Do(cmd.Start())
	b.stop = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	b.t.Cleanup(b.stop)
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", b.Host)
		if err == nil {
			conn.Close()
			return
		} else if time.Since(began) > 2*time.Minute {
			b.t.Fatal(err)
		}
	}
}

// Kill ends it at once.
func (b *Broker) Kill() { b.stop() }

// Subscriber is mosquitto_sub, on every topic.
type Subscriber struct {
	mu   sync.Mutex
	last map[string]string
	all  []string
}

// Subscribe starts one, which gets the retained messages first.
func (b *Broker) Subscribe() *Subscriber {
	host, port, _ := net.SplitHostPort(b.Host)
	cmd := exec.CommandContext(b.t.Context(), "mosquitto_sub", "-h", host, "-p", port, "-q", "1", "-t", "#", "-F", "%t %p")
	lines, s, ended := bufio.NewScanner(must.Get(cmd.StdoutPipe())), &Subscriber{last: map[string]string{}}, make(chan struct{})
	must.Do(cmd.Start())
	go func() {
		defer close(ended)
		for lines.Buffer(nil, 1<<20); lines.Scan(); {
			topic, payload, _ := strings.Cut(lines.Text(), " ")
			s.mu.Lock()
			if s.last[topic], s.all = payload, append(s.all, lines.Text()); payload == "" {
				delete(s.last, topic)
			}
			s.mu.Unlock()
		}
	}()
	b.t.Cleanup(func() { <-ended; _ = cmd.Wait() }) // It has been killed.
	return s
}

// Last returns each topic's latest payload, unless that was empty.
func (s *Subscriber) Last() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.last)
}

// All returns each message so far, as its topic, a space and its payload.
func (s *Subscriber) All() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all[:len(s.all):len(s.all)]
}
