package main

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

const (
	// writers is a farm's threads: ten edges with two each.
	writers = 20
	warmUp  = 2 << 20
	// notSentLowWater is Linux's TCP_NOTSENT_LOWAT. It keeps the backlog out of the kernel.
	notSentLowWater = 25
)

// job is a file on its way. Times count from the origin plus 30 s.
type job struct {
	*file
	of     *snapshot
	rank   int // The bytes of its snapshot: the shortest picture goes first.
	ready  time.Duration
	synced time.Duration // Zero if it never was.
}

// schedule returns a farm's files, each ready when a free thread would have written it.
func schedule(snapshots []*snapshot, farm int) (jobs []*job) {
	var free [writers]time.Duration
	for _, s := range snapshots {
		_, bytes := s.size()
		for _, f := range s.files {
			if f.farm == farm {
				thread := slices.Index(free[:], slices.Min(free[:]))
				free[thread] = max(free[thread], s.at) + f.took
				jobs = append(jobs, &job{file: f, of: s, rank: bytes, ready: free[thread]})
			}
		}
	}
	return jobs
}

// connect opens TLS over TCP across a new link.
func connect(l *link.Link, algorithm string) (farm, hq net.Conn) {
	inFarm, inHQ, err := l.Tunnel("", "")
	must.Do(err)
	var listener net.Listener
	must.Do(inHQ(func() (err error) { listener, err = net.Listen("tcp", link.HQIP+":0"); return err }))
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			must.Do(syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, algorithm))
			must.Do(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, notSentLowWater, 64<<10))
		})
	}}
	must.Do(inFarm(func() (err error) {
		farm, err = dialer.Dial("tcp", listener.Addr().String())
		// The connection keeps its window over a rest. The setting is the namespace's own.
		return errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle", []byte("0"), 0))
	}))
	authority := must.Get(trust.NewAuthority())
	client := must.Get(authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge"})).ClientConfig()
	server := must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq"})).ServerConfig()
	return tls.Client(farm, client), tls.Server(must.Get(listener.Accept()), server)
}

// copyAll plays one farm's jobs in real time over a warm connection, and notes when
// each is on disk. It gives up at limit.
func copyAll(jobs []*job, algorithm string, seed uint64, limit time.Duration) {
	l := must.Get(link.New(link.Standard(), seed))
	defer l.Close()
	farm, hq := connect(l, algorithm)
	defer farm.Close()
	defer hq.Close()
	go func() { must.Get(farm.Write(make([]byte, warmUp))) }()
	must.Get(io.CopyN(io.Discard, hq, warmUp))
	start := time.Now().Add(2 * time.Second)
	must.Do(hq.SetDeadline(start.Add(limit)))
	go send(farm, jobs, start)

	dir := must.Get(os.MkdirTemp("", "baseline"))
	defer os.RemoveAll(dir)
	for range jobs {
		var header struct{ Job, Size uint32 }
		err := binary.Read(hq, binary.BigEndian, &header)
		if err == nil {
			err = save(dir, hq, int64(header.Size))
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		must.Do(err)
		jobs[header.Job].synced = time.Since(start)
	}
}

// send does not wait for one file to be saved before it starts on the next.
func send(to net.Conn, jobs []*job, start time.Time) {
	left := slices.Clone(jobs)
	for len(left) > 0 {
		now := time.Since(start)
		next := slices.MinFunc(left, func(a, b *job) int {
			return cmp.Or(cmp.Compare(max(a.ready, now), max(b.ready, now)), a.rank-b.rank)
		})
		left = slices.DeleteFunc(left, func(j *job) bool { return j == next })
		time.Sleep(next.ready - now)
		header := binary.BigEndian.AppendUint32(nil, uint32(slices.Index(jobs, next)))
		header = binary.BigEndian.AppendUint32(header, uint32(len(next.data)))
		if _, err := to.Write(append(header, next.data...)); err != nil {
			return // The receiver has given up.
		}
	}
}

func save(dir string, from io.Reader, size int64) error {
	f := must.Get(os.CreateTemp(dir, "*.parquet"))
	defer f.Close()
	if _, err := io.CopyN(f, from, size); err != nil {
		return err
	}
	return f.Sync()
}
