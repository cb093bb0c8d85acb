package link

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// A relay serves at most maxClients farm-side sockets, and forgets a silent one after clientIdle.
	maxClients = 1024
	clientIdle = time.Minute
	// socketBuffer keeps the kernel from adding loss of its own.
	socketBuffer = 4 << 20
)

// RelayUDP carries datagrams that the farm sends to listen across the link to
// target, and the answers back. It returns the address that it listens on.
func (l *Link) RelayUDP(listen, target string) (net.Addr, error) {
	to, err := net.ResolveUDPAddr("udp", target)
	if err != nil {
		return nil, fmt.Errorf("relay to %s: %w", target, err)
	}
	at, err := net.ResolveUDPAddr("udp", listen)
	if err != nil {
		return nil, fmt.Errorf("relay from %s: %w", listen, err)
	}
	farm, err := net.ListenUDP("udp", at)
	if err != nil {
		return nil, fmt.Errorf("relay to %s: %w", target, err)
	}
	_ = farm.SetReadBuffer(socketBuffer)
	r := &udpRelay{link: l, farm: farm, target: to, clients: map[string]*net.UDPConn{}}
	l.serve(farm, r.carryUp)
	return farm.LocalAddr(), nil
}

// udpRelay gives each client a socket of its own towards the target, as a NAT does.
type udpRelay struct {
	link   *Link
	farm   *net.UDPConn
	target *net.UDPAddr

	mu      sync.Mutex
	clients map[string]*net.UDPConn
}

func (r *udpRelay) carryUp() {
	buf := make([]byte, mtu)
	for {
		n, client, err := r.farm.ReadFromUDP(buf)
		if err != nil {
			return
		}
		if hq := r.socketOf(client); hq != nil {
			data := bytes.Clone(buf[:n])
			r.link.Up.Send(n+UDPHeaders, func() { _, _ = hq.Write(data) })
		}
	}
}

// socketOf returns nil if there is no socket to be had, and the datagram is then lost.
func (r *udpRelay) socketOf(client *net.UDPAddr) *net.UDPConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := client.String()
	hq := r.clients[key]
	if hq == nil {
		if len(r.clients) >= maxClients {
			return nil
		}
		var err error
		if hq, err = net.DialUDP("udp", nil, r.target); err != nil {
			return nil
		}
		_ = hq.SetReadBuffer(socketBuffer)
		r.clients[key] = hq
		r.link.serve(hq, func() { r.carryDown(hq, client) })
	}
	_ = hq.SetReadDeadline(time.Now().Add(clientIdle))
	return hq
}

func (r *udpRelay) carryDown(hq *net.UDPConn, client *net.UDPAddr) {
	buf := make([]byte, mtu)
	for {
		n, err := hq.Read(buf)
		var failure net.Error
		if errors.Is(err, net.ErrClosed) || errors.As(err, &failure) && failure.Timeout() {
			break
		}
		if err == nil { // Any other error says that the target is down for now.
			data := bytes.Clone(buf[:n])
			r.link.Down.Send(n+UDPHeaders, func() { _, _ = r.farm.WriteToUDP(data, client) })
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.clients, client.String())
}
