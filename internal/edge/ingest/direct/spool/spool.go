// Package spool has on disk the messages that an edge has read from turbines, until the farm has them.
//
// It depends on nothing but the disk, so a message gets there however far the rest of the edge is behind.
// Nobody waits for it. A file is deleted once all its messages have been released, and the next process is given those that have not.
package spool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
)

const (
	// beat is how often it syncs, while messages come.
	beat = 100 * time.Millisecond
	// fileLasts is for how long a file takes messages.
	fileLasts = 10 * time.Second
	// mostWaiting is how many bytes may wait for a disk that hangs. Later messages are left out.
	mostWaiting = 64 << 20
)

// Spool is one edge's. It is safe for concurrent use.
type Spool struct {
	fs   vfs.FS
	dir  string
	log  *slog.Logger
	wake chan struct{}

	mu      sync.Mutex
	waiting []message
	bytes   int

	// These are Run's own.
	files     []*file // The last takes messages, if it is open.
	next      uint64  // The next file's name.
	frames    []byte
	isFailing bool
}

// Stream is one reader's messages, which are numbered from 1.
type Stream struct {
	// Head says what its messages are about.
	Head []byte

	id             uint64
	last, released atomic.Uint64
}

// NewStream returns one that has no messages yet.
func NewStream(head []byte) *Stream { return &Stream{Head: head, id: rand.Uint64()} }

// Release says that the messages up to a number are no longer needed.
func (s *Stream) Release(through uint64) { s.released.Store(through) }

type message struct {
	stream *Stream
	number uint64
	body   []byte
	synced *atomic.Bool
}

type file struct {
	name  string
	open  vfs.File // Nil once it takes no more.
	began time.Time
	last  map[*Stream]uint64 // The number of each one's last message in it.
}

// Add takes a stream's next message, and returns its number. It sets synced, unless that is nil, once a power cut would not lose it.
func (s *Spool) Add(stream *Stream, body []byte, synced *atomic.Bool) (number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number = stream.last.Add(1)
	if s.bytes < mostWaiting {
		s.waiting, s.bytes = append(s.waiting, message{stream, number, body, synced}), s.bytes+len(body)
		chans.Signal(s.wake)
	}
	return number
}

// Run writes until ctx ends, and then what is left.
func (s *Spool) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if len(s.files) == 0 {
			select {
			case <-s.wake:
			case <-ctx.Done():
			}
		}
		s.flush()
		s.tidy()
		chans.Sleep(ctx, chans.UntilNext(beat))
	}
	s.flush()
	s.closeFile()
	s.tidy()
}

// flush leaves out the messages that the disk refuses. Their readers still hold them.
func (s *Spool) flush() {
	s.mu.Lock()
	messages := s.waiting
	s.waiting, s.bytes = nil, 0
	s.mu.Unlock()
	if messages == nil {
		return
	}
	if err := s.write(messages); err != nil {
		if s.closeFile(); !s.isFailing {
			s.log.Error("the disk does not take what is read from turbines", "err", err)
		}
		s.isFailing = true
		return
	}
	s.isFailing = false
	for _, m := range messages {
		if m.synced != nil {
			m.synced.Store(true)
		}
	}
}

func (s *Spool) write(messages []message) error {
	f := s.current()
	isNew := f == nil
	if isNew {
		f = &file{name: fmt.Sprintf(nameFormat, s.next), began: time.Now(), last: map[*Stream]uint64{}}
		s.next++
		if err := s.create(f); err != nil {
			return err
		}
	}
	if s.frames = s.frames[:0]; isNew {
		s.frames = append(s.frames, version)
	}
	for _, m := range messages {
		if f.last[m.stream] == 0 {
			s.frames = appendFrame(s.frames, frame{stream: m.stream.id, body: m.stream.Head})
		}
		f.last[m.stream] = m.number
		s.frames = appendFrame(s.frames, frame{m.stream.id, m.number, m.stream.released.Load(), m.body})
	}
	if _, err := f.open.Write(s.frames); err != nil {
		return err
	}
	if isNew {
		return errors.Join(f.open.Sync(), durable.SyncDir(s.fs, s.dir))
	}
	return f.open.SyncData()
}

func (s *Spool) create(f *file) (err error) {
	if len(s.files) == 0 {
		err = durable.MakeDir(s.fs, s.dir)
	}
	if err == nil {
		f.open, err = s.fs.Create(s.fs.PathJoin(s.dir, f.name), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		s.files = append(s.files, f)
	}
	return err
}

// current returns the file that takes messages, or nil.
func (s *Spool) current() *file {
	if n := len(s.files); n > 0 && s.files[n-1].open != nil {
		return s.files[n-1]
	}
	return nil
}

func (s *Spool) closeFile() {
	if f := s.current(); f != nil {
		_ = f.open.Close() // All that counts has been synced.
		f.open, s.frames = nil, nil
	}
}

func (s *Spool) tidy() {
	if f := s.current(); f != nil && time.Since(f.began) >= fileLasts {
		s.closeFile()
	}
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		if f.open != nil || !f.isReleased() {
			return false
		}
		_ = s.fs.Remove(s.fs.PathJoin(s.dir, f.name)) // If it stays, the next process finds that the farm has its messages.
		return true
	})
}

func (f *file) isReleased() bool {
	for stream, last := range f.last {
		if stream.released.Load() < last {
			return false
		}
	}
	return true
}
