package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// farmBytes is about 40 s of a farm's frames.
const farmBytes = 40 * 17_000_000

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type edge struct {
	lanes   []*Lane
	engines []*Engine
	taken   []int // Messages, by lane.
	samples atomic.Int64
	rooms   sync.Pool

	mu sync.Mutex
	// The disk and the standby are written straight from the ring.
	ring, unsynced []byte
	synced         chan struct{}
}

// room is the memory for one message.
type room struct {
	Parser
	body   []byte
	values []float64
}

// newRing touches every page, so that no fault is measured.
func newRing() []byte { return bytes.Repeat([]byte{1}, farmBytes / *edges) }

func newEdge(cat *catalog.Catalog, lanes []*Lane) *edge {
	e := &edge{lanes: lanes, engines: make([]*Engine, len(lanes)), taken: make([]int, len(lanes)), synced: make(chan struct{})}
	conditions := Rules(*rules, cat)
	for i, l := range lanes {
		if l.T.ID%*edges == *self {
			e.engines[i] = NewEngine(cat, l, conditions, *eager)
		}
	}
	debug.FreeOSMemory()
	e.ring = newRing()
	e.unsynced = e.ring[:0]
	e.rooms.New = func() any { return &room{body: make([]byte, 1<<20), values: make([]float64, 1<<16)} }
	return e
}

// run prints its samples a second, and its cores outside the kernel and in it.
func (e *edge) run() {
	config := must.Get(must.Get(trust.NewAuthority()).Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "e"}, "127.0.0.1")).WebConfig()
	config.NextProtos = nil
	listen := func(port int) net.Listener {
		return tls.NewListener(mtls.Sockets(must.Get(net.Listen("tcp", address(*self, port)))), config)
	}
	go func() { must.Do(http.Serve(listen(httpPort), e)) }()
	go serve(listen(plainPort), func(c net.Conn, lane, size int) { e.take(lane, c, size) })
	go serve(listen(copyPort), newStandby())
	go e.keepSyncing()

	for e.samples.Load() == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	usageAfter := func(wait time.Duration) (samples, user, kernel float64) {
		time.Sleep(wait)
		var usage syscall.Rusage
		must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(e.samples.Load()), float64(usage.Utime.Nano()) / 1e9, float64(usage.Stime.Nano()) / 1e9
	}
	s0, u0, k0 := usageAfter(warmUp)
	s, u, k := usageAfter(measured)
	fmt.Println((s-s0)/measured.Seconds(), (u-u0)/measured.Seconds(), (k-k0)/measured.Seconds())
	time.Sleep(2 * time.Second) // The others may still need their standby.
}

func serve(l net.Listener, take func(c net.Conn, lane, size int)) {
	for {
		c := must.Get(l.Accept())
		go func() {
			for head := make([]byte, headerSize); ; {
				if _, err := io.ReadFull(c, head); err != nil {
					return
				}
				take(c, int(le.Uint32(head)), int(le.Uint32(head[4:])))
			}
		}()
	}
}

func (e *edge) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	<-e.take(must.Get(strconv.Atoi(r.URL.RawQuery)), r.Body, int(r.ContentLength))
	w.WriteHeader(http.StatusNoContent)
}

// take reads and judges a message. It returns a channel that is closed once two disks have it.
func (e *edge) take(lane int, from io.Reader, size int) <-chan struct{} {
	r := e.rooms.Get().(*room)
	defer e.rooms.Put(r)
	body, l, n := r.body[:size], e.lanes[lane], e.taken[lane]
	if _, err := io.ReadFull(from, body); err != nil {
		return nil
	}
	e.taken[lane]++
	start, encode := l.Span(n%messages).From, r.Append
	switch {
	case l.Protocol == Table:
		e.samples.Add(int64(e.engines[lane].TakeRuns(l, body, start)))
		encode = func(dst []byte) []byte { return append(dst, body...) }
	case r.Parse(l, body, int64(start)):
		r.Base += int64(sample.Time(n/messages) * messages * sim.BatchEvery)
		e.engines[lane].Take(&r.Frame, r.values)
		e.samples.Add(int64(len(r.Dt)))
	default:
		panic("a message has another shape than the generators'")
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	at := len(e.unsynced)
	e.unsynced = encode(e.unsynced)
	e.unsynced = le.AppendUint32(e.unsynced, crc32.Checksum(e.unsynced[at:], castagnoli))
	return e.synced
}

func (e *edge) keepSyncing() {
	const mostInStep = 8 << 20
	standby, save, answer := dial((*self+1)%*edges, copyPort), newLog(), make([]byte, 1)
	for {
		time.Sleep(chans.UntilNext(*step))
		e.mu.Lock()
		data, synced := e.unsynced, e.synced
		if e.unsynced, e.synced = data[len(data):], make(chan struct{}); cap(e.unsynced) < mostInStep {
			e.unsynced = e.ring[:0]
		}
		e.mu.Unlock()
		if len(data) > 0 {
			_, unsent := (&net.Buffers{header(0, len(data)), data}).WriteTo(standby)
			save(data)
			if _, err := standby.Read(answer); err != nil || unsent != nil {
				return // The run is over.
			}
		}
		close(synced)
	}
}

func newStandby() func(c net.Conn, lane, size int) {
	ring, save := newRing(), newLog()
	rest := ring
	return func(c net.Conn, _, size int) {
		if len(rest) < size {
			rest = ring
		}
		if _, err := io.ReadFull(c, rest[:size]); err != nil {
			return
		}
		save(rest[:size])
		rest = rest[size:]
		_, _ = c.Write([]byte{1}) // If it fails, so does the next read.
	}
}

// newLog returns a function that appends to a file with no name, and syncs it.
func newLog() func([]byte) {
	f := must.Get(os.CreateTemp("", "roofline"))
	os.Remove(f.Name())
	return func(data []byte) {
		must.Get(f.Write(data))
		must.Do(syscall.Fdatasync(int(f.Fd())))
	}
}
