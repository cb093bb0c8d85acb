package link

import (
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	tcpHeaders = 52
	// tcpWindow is how many segments of one stream may be on their way.
	tcpWindow = 256
)

// RelayTCP carries connections that the farm makes to listen across the link to
// target, at byte level: they share its rate and delay and stall in a cut, but see no
// loss and no slow start. It returns the address that it listens on.
func (l *Link) RelayTCP(listen, target string) (net.Addr, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, fmt.Errorf("relay to %s: %w", target, err)
	}
	l.serve(listener, func() {
		for {
			farm, err := listener.Accept()
			if err != nil {
				return
			}
			l.serve(farm, func() { l.splice(farm, target) })
		}
	})
	return listener.Addr(), nil
}

func (l *Link) splice(farm net.Conn, target string) {
	hq, err := net.DialTimeout("tcp", target, 5*time.Second)
	if err != nil {
		return
	}
	done := make(chan struct{})
	l.serve(hq, func() {
		select {
		case <-done:
		case <-l.Up.stop:
		}
	})
	var both sync.WaitGroup
	both.Go(func() { l.Up.stream(farm, hq) })
	both.Go(func() { l.Down.stream(hq, farm) })
	both.Wait()
	close(done)
}

// stream copies one direction of a connection, and then its end.
func (s *Shaper) stream(from, to net.Conn) {
	window := make(chan struct{}, tcpWindow)
	arrived := make(chan []byte, tcpWindow)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { s.drain(arrived, window, from, to) })
	for {
		data := make([]byte, mtu-tcpHeaders)
		n, _ := from.Read(data) // An empty segment marks the end.
		select {
		case window <- struct{}{}:
		case <-s.stop:
			return
		}
		for !s.offer(packet{size: n + tcpHeaders, byteLevel: true, deliver: func() { arrived <- data[:n] }}) {
			select {
			case <-time.After(10 * time.Millisecond):
			case <-s.stop:
				return
			}
		}
		if n == 0 {
			return
		}
	}
}

func (s *Shaper) drain(arrived <-chan []byte, window <-chan struct{}, from, to net.Conn) {
	for {
		select {
		case data := <-arrived:
			if len(data) == 0 {
				_ = to.(*net.TCPConn).CloseWrite()
				return
			}
			if _, err := to.Write(data); err != nil {
				_ = from.Close()
			}
			<-window
		case <-s.stop:
			return
		}
	}
}
