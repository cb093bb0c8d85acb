package hq

import (
	"context"
	"maps"
	"net"
	"slices"
	"time"
)

const (
	// apiService carries the requests that a machine passes on. One that is ready says so with a byte, and then speaks HTTP.
	apiService = "api/1"
	// standInWithin is how long a machine has to say that.
	standInWithin = time.Second
)

// StandIn implements model.Fellows.
func (h *HQ) StandIn(ctx context.Context) net.Conn {
	if h.view() != nil { // One that falls behind later has a fault, and refuses.
		return nil
	}
	addrs := maps.Clone(h.opts.Settings.Peers)
	for _, m := range h.archive.Members() {
		addrs[m.Name] = m.Addr
	}
	delete(addrs, h.opts.Settings.Name)
	names := slices.Sorted(maps.Keys(addrs))
	if i := slices.Index(names, h.archive.Leader()); i > 0 { // That one is alive.
		names[0], names[i] = names[i], names[0]
	}
	for _, name := range names {
		if conn := h.dialReady(ctx, addrs[name]); conn != nil {
			return conn
		}
	}
	return nil
}

func (h *HQ) dialReady(ctx context.Context, addr string) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, standInWithin)
	defer cancel()
	conn, err := h.opts.Net.Dial(ctx, addr, apiService)
	if err != nil {
		return nil
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if _, err := conn.Read(make([]byte, 1)); err != nil || !stop() {
		return nil
	}
	return conn
}

// PassedOn implements model.Fellows.
func (h *HQ) PassedOn() net.Listener { return whileReady{h.opts.Net.Listen(apiService), h} }

type whileReady struct {
	net.Listener
	hq *HQ
}

func (l whileReady) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.hq.Ready() == nil {
			if _, err := conn.Write([]byte{1}); err == nil {
				return conn, nil
			}
		}
		conn.Close()
	}
}
