package main

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// A frame is a part of a file that fills three packets, with its header and TLS's.
	packetBytes  = 1448
	frameHeaders = 8 + 22
	frameBytes   = 3*packetBytes - frameHeaders
	// packetHeaders is what TCP and IP add.
	packetHeaders = 52
	// backlog is the most that may wait in the kernel, where nothing can overtake it.
	backlog = frameBytes / 2
)

// header comes before each frame.
type header struct{ File, Frame uint32 }

func (f *file) frames() int { return (len(f.data) + frameBytes - 1) / frameBytes }

func (f *file) frame(i int) []byte { return f.data[i*frameBytes : min((i+1)*frameBytes, len(f.data))] }

// pool is connections that take frames in turn, so that a lost packet holds up few others.
type pool struct {
	connections []*connection
	standby     []*connection
	turn        int
}

// next returns a connection that has no backlog, or nil.
func (p *pool) next(except *connection) *connection {
	for range p.connections {
		p.turn = (p.turn + 1) % len(p.connections)
		if c := p.connections[p.turn]; c != except && c.unsent() < backlog {
			return c
		}
	}
	return nil
}

// job is one copy of a file on its way.
type job struct {
	*file
	index int
	pool  *pool
	// second copies go after every first copy with the same deadline.
	second int
	sentAt []time.Duration // Of each frame so far.
	// carriers has the connection that took each frame, for both copies of the file.
	carriers []*connection
}

func (j *job) isSent() bool { return len(j.sentAt) == j.frames() }

// compareJobs puts the earliest deadline first. Lone alerts go before all others: a whole
// farm's snapshot is minutes overdue for most of its upload.
func compareJobs(a, b *job) int {
	rank := func(j *job) int {
		if j.first.class == story.Single {
			return 0
		}
		return 1
	}
	return cmp.Or(rank(a)-rank(b), cmp.Compare(a.first.at, b.first.at), a.second-b.second, a.index-b.index)
}

// jobs lists what to send. A file that is cut too late for TCP to repair a loss in time
// goes twice, on the spare connections.
func (t tuning) jobs(files []*file, bulk, spare *pool) (jobs []*job) {
	for i, f := range files {
		first := job{file: f, index: i, pool: bulk, carriers: make([]*connection, f.frames())}
		small := f.first.class == story.Single || f.first.class == story.Storm
		if small && t.spare > 0 && f.first.deadline()-f.cut < t.twice {
			first.pool = spare
			second := first
			second.second = 1
			jobs = append(jobs, &second)
		}
		jobs = append(jobs, &first)
	}
	slices.SortFunc(jobs, compareJobs)
	return jobs
}

// send writes frames no faster than the link takes them, so that its queue stays empty
// and an urgent frame waits for nothing. It stops at limit.
func send(jobs []*job, bitsPerSecond float64, start time.Time, limit time.Duration) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), (*job).isSent)
	var free time.Duration // When the link will have sent everything so far.
	for len(jobs) > 0 && time.Since(start) < limit {
		now := time.Since(start)
		j, c := choose(jobs, now)
		if j == nil {
			time.Sleep(time.Millisecond)
			continue
		}
		next := len(j.sentAt)
		frame := j.frame(next)
		message := must.Get(binary.Append(nil, binary.BigEndian, header{uint32(j.index), uint32(next)}))
		must.Get(c.farm.Write(append(message, frame...)))
		j.carriers[next], j.sentAt = c, append(j.sentAt, now)
		jobs = slices.DeleteFunc(jobs, (*job).isSent)

		bytes := len(frame) + frameHeaders
		bytes += (bytes + packetBytes - 1) / packetBytes * packetHeaders
		// A sleep that ran a little over is made up for.
		free = max(free, now-10*time.Millisecond) + time.Duration(float64(8*bytes)/bitsPerSecond*float64(time.Second))
		time.Sleep(free - time.Since(start))
	}
}

// choose returns the first job that is ready and has a connection to go on.
func choose(jobs []*job, now time.Duration) (*job, *connection) {
	var full *pool
	for _, j := range jobs {
		if j.ready > now || j.pool == full {
			continue
		}
		if c := j.pool.next(j.carriers[len(j.sentAt)]); c != nil {
			return j, c
		}
		full = j.pool
	}
	return nil, nil
}
