"""Shared by the wire cases: a mail server on loopback, and gateways on the Go client."""
from wires import *
from office_lib import Ear, fill_and_work
from inlet_devices import take, Modbus, OpcUa, read_directly


class MailServer:
    """rcpt(address) gives the reply to RCPT TO. letters is a list of (arrival, recipients, text)."""

    def __init__(self, rcpt=lambda address: "250 ok"):
        self.rcpt, self.letters, self.connections = rcpt, [], 0
        listener = socket.create_server(("127.0.0.1", 0))
        self.url = "smtp://127.0.0.1:%d" % listener.getsockname()[1]
        spawn(lambda: [spawn(self.talk, listener.accept()[0]) for _ in iter(int, 1)])

    def talk(self, sock):
        self.connections += 1
        lines, to, reply = sock.makefile(errors="replace"), [], lambda s: sock.sendall(s.encode() + b"\r\n")
        reply("220 site")
        for line in lines:
            verb = line[:4].upper()
            if verb == "RCPT":
                address = re.search("<(.*)>", line).group(1)
                answer = self.rcpt(address)
                to += [address] * answer.startswith("2")
                reply(answer)
            elif verb == "DATA":
                reply("354 go on")
                self.letters.append((time.time(), to, "".join(iter(lines.readline, ".\n"))))
                to = []
                reply("250 taken")
            else:
                reply("221 bye" if verb == "QUIT" else "250 ok")


def sheets(c, sensors, layout):
    b = lambda s: base64.b64encode(s.encode()).decode()
    return c.must("POST", "/catalog/import", {"sensors": b(sensors), "layout": b(layout)})


GO_HEAD = '''package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var k, how = time.Unix(int64(must(strconv.Atoi(os.Args[3]))), 0), os.Args[4]

func at(seconds float64) time.Time { return k.Add(time.Duration(seconds * 1e9)) }

func in(t time.Time, from, to float64) bool { return !t.Before(at(from)) && t.Before(at(to)) }

func options() client.PublishOptions {
	return client.PublishOptions{Edges: strings.Split(os.Args[2], ","), TLS: must(client.GatewayTLS(os.Args[1])), Turbine: 1}
}

// down is a network that is down between two times.
func down(from, to float64) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if in(time.Now(), from, to) {
			return nil, fmt.Errorf("no route")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil && time.Now().Before(at(from)) {
			time.AfterFunc(time.Until(at(from)), func() { conn.Close() })
		}
		return conn, err
	}
}
'''


def go_gateway(c, main):
    """Builds a gateway, with the repository's root in WINDSNAP_SOURCE. Returns start(k, how), which gives its process."""
    source, program = os.path.join(c.top, "main.go"), os.path.join(c.top, "gateway")
    open(source, "w").write(GO_HEAD + main)
    subprocess.run(["go", "build", "-o", program, source], cwd=os.environ["WINDSNAP_SOURCE"], check=True)
    return lambda k, how="": subprocess.Popen([program, certificate(c), ",".join(ingest_addresses(c)), str(k), how], stdout=subprocess.PIPE, text=True)
