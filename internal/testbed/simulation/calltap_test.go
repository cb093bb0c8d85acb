package simulation

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

type call struct {
	kind    mesh.Kind
	class   sched.Class
	request []byte
}

// callTap sees a call as it leaves an edge. It returns others to send after it, whose replies nobody waits for.
type callTap func(call) (others []call)

type tappedNetwork struct {
	mtls.Network
	tap callTap
}

func (n tappedNetwork) Dial(ctx context.Context, addr, service string, also ...mtls.Filter) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr, service, also...)
	if err != nil || !strings.HasPrefix(service, "mesh") {
		return conn, err
	}
	return &tappedLane{conn.(mtls.Conn), n.tap}, nil
}

// tappedLane knows the layout of package mesh's frames. Each write is one.
type tappedLane struct {
	mtls.Conn
	tap callTap
}

func (l *tappedLane) Write(frame []byte) (int, error) {
	const frameHeader, messageHeader, request, numberSize, requestHeader = 4, 5, 1, 8, 18
	longer := slices.Clone(frame)
	for rest := frame[frameHeader:]; len(rest) > 0; {
		kind, body := rest[0], rest[messageHeader:][:binary.LittleEndian.Uint32(rest[1:])]
		if rest = rest[messageHeader+len(body):]; kind != request {
			continue
		}
		for _, other := range l.tap(call{mesh.Kind(body[numberSize]), sched.Class(body[numberSize+1]), body[requestHeader:]}) {
			longer = binary.LittleEndian.AppendUint32(append(longer, request), uint32(requestHeader+len(other.request)))
			longer = slices.Concat(longer, make([]byte, numberSize), []byte{byte(other.kind), byte(other.class)}, body[numberSize+2:requestHeader], other.request)
		}
	}
	binary.LittleEndian.PutUint32(longer, uint32(len(longer)-frameHeader))
	_, err := l.Conn.Write(longer)
	return len(frame), err
}
