package satlink

import (
	"crypto/tls"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	// maxVisitors bounds the handshakes under way. A new one pushes out the oldest.
	maxVisitors = 1024
	// maxEarly bounds the data packets kept for a handshake whose finish they overtook.
	maxEarly = 48
	// amplification bounds what an unproven address gets for each byte, as in RFC 9000, 8.1.
	amplification = 3
)

// greeter runs a listener's handshakes, on one goroutine.
type greeter struct {
	listener *listener
	creds    *trust.Credentials
	visitors map[uint32]*visitor
	order    []uint32 // The visitors' ids, oldest first.
}

// visitor is a handshake under way, or lately ended.
type visitor struct {
	since         time.Time
	hello, finish assembly
	handshake     *handshake
	answer        [][]byte
	credit        int // Bytes that may still be sent to it.
	chunks        int // Of hellos, that have come.
	answers       int // That have been sent.
	early         []datagram
	refused       bool
}

func (g *greeter) run() {
	for {
		var expiry <-chan time.Time
		if len(g.order) > 0 {
			expiry = time.After(time.Until(g.visitors[g.order[0]].since.Add(2 * silence)))
		}
		select {
		case in := <-g.listener.strangers:
			if !g.listener.deliver(in) { // Its handshake may have ended while it waited.
				g.greet(in)
			}
		case <-expiry:
			g.forgetOldest()
		case <-g.listener.stop:
			for len(g.order) > 0 {
				g.forgetOldest()
			}
			return
		}
	}
}

func (g *greeter) forgetOldest() {
	g.visitors[g.order[0]].end()
	delete(g.visitors, g.order[0])
	g.order = g.order[1:]
}

func (v *visitor) end() {
	if v.handshake != nil {
		v.handshake.close()
	}
	v.handshake, v.answer, v.early = nil, nil, nil
}

func (g *greeter) greet(in datagram) {
	if in.version != version {
		if in.kind == kindHello {
			write(g.listener.socket, in.from, refusal(in.id, refusedVersion))
		}
		return
	}
	v := g.visitors[in.id]
	if v == nil {
		if in.kind != kindHello {
			return
		}
		if len(g.order) == maxVisitors {
			g.forgetOldest()
		}
		v = &visitor{since: in.at}
		g.visitors[in.id], g.order = v, append(g.order, in.id)
	}
	var err error
	switch {
	case in.kind == kindHello:
		err = g.hearHello(v, in)
	case in.kind == kindFinish && v.handshake != nil:
		err = g.hearFinish(v, in)
	case in.kind == kindData && v.handshake != nil && len(v.early) < maxEarly:
		v.early = append(v.early, in)
	}
	if err != nil {
		v.refused = true
		v.end()
	}
	if v.refused && (in.kind == kindHello || in.kind == kindFinish) {
		write(g.listener.socket, in.from, refusal(in.id, refusedHandshake))
	}
}

func (g *greeter) hearHello(v *visitor, in datagram) (err error) {
	if flight := v.hello.add(in.data); flight != nil {
		if v.handshake, err = startHandshake(in.id, tls.QUICServer, g.creds.ServerConfig(trust.Identity{Role: trust.Edge}), takesPaths); err != nil {
			return err
		}
		if err := v.handshake.hear(flight); err != nil {
			return err
		}
		v.answer = v.handshake.say(kindAnswer)
	}
	v.credit += amplification * len(in.data)
	v.chunks++
	// An answer is longer than a hello. More than one for each would fill a link that has room for the hellos.
	owed := v.answer != nil && v.answers < v.chunks/len(v.hello.chunks)
	if size := len(slices.Concat(v.answer...)); owed && size <= v.credit {
		v.credit -= size
		v.answers++
		write(g.listener.socket, in.from, v.answer...)
	}
	return nil
}

func (g *greeter) hearFinish(v *visitor, in datagram) error {
	flight := v.finish.add(in.data)
	if flight == nil {
		return nil
	}
	if err := v.handshake.hear(flight); err != nil {
		return err
	}
	paths, err := describedPaths(v.handshake.heard)
	if err != nil {
		return err
	}
	s, peer, err := v.handshake.establish(in.at.Sub(v.since), paths)
	if err != nil {
		return err
	}
	g.listener.admit(s, peer, in.from)
	for _, early := range v.early {
		g.listener.deliver(early)
	}
	v.end()
	return nil
}
