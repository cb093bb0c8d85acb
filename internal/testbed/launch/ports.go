package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Loopback ports come in blocks below the range that the system hands to outgoing
// connections. A cluster owns a block for as long as it listens on the block's first
// port, so two clusters never pick the same port, even while a node is down.
const (
	firstBlock = 10240
	blockSize  = 64
	blocks     = 96 // Some systems hand out ports from 16384.
	loopback   = "127.0.0.1"
)

type ports struct {
	locks     map[int]net.Listener // By the first port of a block.
	next, end int
}

// take returns a loopback address that is free for both TCP and UDP.
func (p *ports) take() (string, error) {
	for {
		if p.next == p.end {
			if err := p.claim(rand.IntN(blocks)); err != nil {
				return "", err
			}
		}
		addr := hostPort(loopback, p.next)
		p.next++
		if free(addr) {
			return addr, nil
		}
	}
}

// claim takes the first block from the given one on that no cluster owns.
func (p *ports) claim(from int) error {
	for i := range blocks {
		first := firstBlock + (from+i)%blocks*blockSize
		if p.lock(first) == nil {
			p.next, p.end = first+1, first+blockSize
			return nil
		}
	}
	return errors.New("no loopback ports are free: stop another cluster first")
}

// reclaim takes the blocks of a cluster that was prepared earlier, unless they are held already.
func (p *ports) reclaim(blocks []int) error {
	for _, first := range blocks {
		if p.locks[first] == nil && p.lock(first) != nil {
			return fmt.Errorf("the ports from %d are in use: is this cluster running already?", first)
		}
	}
	return nil
}

func (p *ports) lock(first int) error {
	l, err := net.Listen("tcp", hostPort(loopback, first))
	if err != nil {
		return err
	}
	if p.locks == nil {
		p.locks = map[int]net.Listener{}
	}
	p.locks[first] = l
	return nil
}

func (p *ports) release() {
	for _, l := range p.locks {
		l.Close()
	}
	*p = ports{}
}

func free(addr string) bool {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer l.Close()
	u, err := net.ListenPacket("udp", addr)
	return err == nil && u.Close() == nil
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
