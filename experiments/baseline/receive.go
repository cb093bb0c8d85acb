package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

// receiver is headquarters: it puts files together, and notes when each is on disk.
type receiver struct {
	files    []*file
	start    time.Time
	dir      string
	failures []failure
	saved    chan struct{} // Gets a value for each file.

	mu     sync.Mutex
	frames []map[uint32][]byte // By file.
}

func newReceiver(files []*file, start time.Time, dir string, failures []failure) *receiver {
	r := &receiver{files: files, start: start, dir: dir, failures: failures, saved: make(chan struct{}, len(files))}
	for range files {
		r.frames = append(r.frames, map[uint32][]byte{})
	}
	return r
}

// read takes frames until the connection ends.
func (r *receiver) read(from io.Reader) {
	for {
		var h header
		if err := binary.Read(from, binary.BigEndian, &h); err != nil {
			return
		}
		frame := make([]byte, len(r.files[h.File].frame(int(h.Frame))))
		if _, err := io.ReadFull(from, frame); err != nil {
			return
		}
		// Nothing can reach the next machine until the farm has turned to it.
		now := time.Since(r.start)
		if slices.ContainsFunc(r.failures, func(f failure) bool { return f.isHQ && f.at <= now && now < f.known()+oneWay }) {
			continue
		}
		if whole := r.add(h, frame); whole != nil {
			go r.save(r.files[h.File], whole)
		}
	}
}

// add keeps a frame, and returns its file if no other was missing.
func (r *receiver) add(h header, frame []byte) (whole []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	frames := r.frames[h.File]
	if frames[h.Frame] != nil {
		return nil
	}
	frames[h.Frame] = frame
	if len(frames) < r.files[h.File].frames() {
		return nil
	}
	for i := range uint32(len(frames)) {
		whole = append(whole, frames[i]...)
	}
	return whole
}

func (r *receiver) save(f *file, data []byte) {
	if !bytes.Equal(data, f.data) {
		log.Fatal("a file did not arrive as it was sent")
	}
	out := must.Get(os.CreateTemp(r.dir, "*.parquet"))
	defer out.Close()
	must.Get(out.Write(data))
	must.Do(out.Sync())
	f.synced.Store(int64(time.Since(r.start)))
	r.saved <- struct{}{}
}
