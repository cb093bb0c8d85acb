package log

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
)

const (
	beat = 100 * time.Millisecond
	// retry is the pause after a failed write.
	retry = 500 * time.Millisecond
	// maxBuffer is the largest buffer that is kept from one commit to the next.
	maxBuffer = 2 << 20
)

// tailWriter has the tail file that is open for appending, if any.
type tailWriter struct {
	segment *segment
	file    vfs.File
	buffer  []byte
}

func (w *tailWriter) close() {
	if w.file != nil {
		_ = w.file.Close() // All that counts has been synced.
	}
	w.segment, w.file = nil, nil
}

func (l *Log) keepCommitting(ctx context.Context) {
	var hurried [2]time.Time
	beats := chans.Every(ctx, beat)
	for {
		if err := l.commit(); err != nil {
			chans.Signal(l.untidy) // The disk may be full.
			chans.Sleep(ctx, retry)
		}
		if !l.awaitCommit(ctx, beats, &hurried) {
			return
		}
	}
}

// awaitCommit takes the times of the last two hurried commits. It sits out a beat just after those, since a third is then about to follow.
func (l *Log) awaitCommit(ctx context.Context, beats <-chan struct{}, hurried *[2]time.Time) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-l.hurry:
			hurried[0], hurried[1] = hurried[1], time.Now()
			return true
		case <-beats:
			if time.Since(hurried[0]) > beat/2 {
				return true
			}
		}
	}
}

// unwritten is a segment with the records that it had when a commit began.
type unwritten struct {
	segment *segment
	records []*record
	written int
}

// commit syncs all that has been appended.
func (l *Log) commit() error {
	l.mu.Lock()
	if l.unsynced == 0 {
		l.mu.Unlock()
		return nil
	}
	var work []unwritten
	synced := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].last > l.synced })
	for _, s := range l.segments[synced:] {
		if !s.packed && s.written < len(s.records) {
			work = append(work, unwritten{segment: s, records: s.records, written: s.written})
		}
	}
	before, through, bytes := l.synced, l.last, l.unsynced
	l.syncBegan = time.Now()
	l.mu.Unlock()

	var err error
	for _, u := range work {
		err = l.write(u, before)
		if err != nil {
			l.writer.close()
			err = fmt.Errorf("write the sample log: %w", err)
			break
		}
	}

	l.mu.Lock()
	took := time.Since(l.syncBegan)
	l.syncBegan = time.Time{}
	l.syncTime += (took - l.syncTime) / 4
	if took > stall {
		l.stalledAt = time.Now()
	}
	wasFailing := l.writeErr != nil
	l.writeErr = err
	if err == nil {
		l.synced = through
		l.unsynced -= bytes
		for _, u := range work {
			u.segment.written = len(u.records)
			if u.segment.sealed {
				chans.Signal(l.untidy)
			}
		}
	}
	l.mu.Unlock()

	switch {
	case err != nil && !wasFailing:
		l.opts.Log.Error("the disk takes no samples", "err", err)
	case err == nil && wasFailing:
		l.opts.Log.Info("the disk takes samples again")
	}
	if err == nil && l.opts.Synced != nil {
		l.opts.Synced(through)
	}
	return err
}

// write appends to the segment's file if that is open. Otherwise it writes the whole file anew:
// after a failed sync or a crash, what can be read from the old one need not be on the disk.
func (l *Log) write(u unwritten, synced Stamp) error {
	w := &l.writer
	appending := w.segment == u.segment
	records := u.records
	if appending {
		records = records[u.written:]
	} else {
		synced = records[len(records)-1].stamp // The file gets its name only once it is synced.
		u.segment.tailSize = 0
	}
	var most int64
	for _, r := range records {
		most += r.size()
	}
	frames := slices.Grow(w.buffer[:0], int(most))
	for _, r := range records {
		frames = appendFrame(frames, r, u.segment.tailSize, u.segment.first, synced)
	}
	u.segment.tailSize += int64(len(frames))
	if cap(frames) <= maxBuffer {
		w.buffer = frames
	}
	if appending {
		if _, err := w.file.Write(frames); err != nil {
			return err
		}
		return w.file.SyncData()
	}
	w.close()
	file, err := durable.Replace(l.opts.FS, l.path(u.segment.tailName()), frames)
	if err != nil {
		return err
	}
	w.segment, w.file = u.segment, file
	return nil
}
