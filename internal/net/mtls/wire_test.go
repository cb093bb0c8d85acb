package mtls

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestWhoMayTalk(t *testing.T) {
	fleet, otherFleet := must.Get(trust.NewAuthority()), must.Get(trust.NewAuthority())
	edge := func(farm int, name string) trust.Identity {
		return trust.Identity{Role: trust.Edge, Farm: farm, Name: name}
	}
	hq := trust.Identity{Role: trust.HQ, Name: "hq-1"}
	server := must.Get(NewTLS("127.0.0.1:0", must.Get(fleet.Issue(edge(1, "server")))))
	defer server.Close()

	anyone := func(trust.Identity) bool { return true }
	sayName := func(conn net.Conn) { _ = WriteFrame(conn, []byte(Peer(conn).Name)) }
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go Serve(ctx, server.Listen("farm/1"), sayName)
	go Serve(ctx, server.Listen("open/1", func(id trust.Identity) bool { return id.Role == trust.HQ }), sayName)

	for _, c := range []struct {
		name      string
		authority *trust.Authority
		id        trust.Identity
		service   string
		also      []Filter
		admitted  bool
	}{
		{"colleague", fleet, edge(1, "a"), "farm/1", nil, true},
		{"another version", fleet, edge(1, "a"), "farm/2", nil, false},
		{"another farm", fleet, edge(2, "a"), "farm/1", []Filter{anyone}, false},
		{"gateway", fleet, trust.Identity{Role: trust.Gateway, Farm: 1, Name: "g"}, "farm/1", []Filter{anyone}, false},
		{"another fleet", otherFleet, edge(1, "a"), "farm/1", nil, false},
		{"named by both ends", fleet, hq, "open/1", []Filter{anyone}, true},
		{"named by the listener only", fleet, hq, "open/1", nil, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			conn, err := DialTLS(ctx, must.Get(c.authority.Issue(c.id)), server.Addr().String(), c.service, c.also...)
			if (err == nil) != c.admitted {
				t.Fatalf("got %v", err)
			}
			if c.admitted {
				defer conn.Close()
				if name, err := ReadFrame(conn, nil, 100); string(name) != c.id.Name || Peer(conn).Name != "server" {
					t.Errorf("the server saw %q (%v), and the client %v", name, err, Peer(conn))
				}
			}
		})
	}
}

func TestFrames(t *testing.T) {
	big := bytes.Repeat([]byte("0123456789"), readStep/4)
	stream := AppendFrame(AppendFrame(nil), big[:7], big[7:])
	r := bytes.NewReader(stream)
	for _, want := range [][]byte{nil, big} {
		if got, err := ReadFrame(r, nil, len(big)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
	}
	if _, err := ReadFrame(r, nil, 0); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
	if _, err := ReadFrame(bytes.NewReader(stream[4:8]), nil, len(big)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("cut short: %v", err)
	}
	if _, err := ReadFrame(bytes.NewReader(stream[4:]), nil, len(big)-1); !errors.Is(err, ErrTooLarge) {
		t.Errorf("over the limit: %v", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(AppendFrame(nil, []byte("frame")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if frame, err := ReadFrame(bytes.NewReader(stream), nil, 1<<30); err == nil && !bytes.HasPrefix(stream, AppendFrame(nil, frame)) {
			t.Error("the frame is not what was sent")
		}
	})
}
