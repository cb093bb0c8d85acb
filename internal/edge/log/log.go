// Package log keeps on disk what gateways have sent to one edge.
//
// The log is a row of segments. The newest takes entries, and is written as a tail file, which is
// synced for many entries at once. A full segment is packed: it gets an index, by turbine, and its data
// stays where it is. When the budget is used up the oldest segment is sifted: what is pinned or still in
// force stays, as a remnant in a block file, and the rest is noted as lost.
//
// Any goroutine may call a Log. It never waits for the disk with its lock held.
package log

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// recent is how long an entry stays in memory, and on disk whatever the budget.
	recent = 40 * time.Second
	// enough is how long a log should keep entries.
	enough = time.Hour
	// stall is the longest that a healthy sync takes.
	stall = 2 * time.Second
	// news is how long a passing trouble is still reported.
	news = time.Minute

	maxSegment  = 16 << 20
	maxUnsynced = 64 << 20
	maxUnpacked = 256 << 20
	maxMemory   = 512 << 20 // A backlog can bring more than this in 40 s.
)

// ErrBehind says that the disk has not kept up, so the log takes no more for now.
var ErrBehind = errors.New("the disk is behind")

var errClosed = errors.New("the log is closed")

// Stamp is a position in one edge's log. It is the clock's reading, or the last stamp
// plus one if that is more. So it goes on rising after a disk is lost or put back.
type Stamp int64

// Options say where a log is and how much it may keep.
type Options struct {
	FS  vfs.FS
	Dir string
	// Budget is the bytes of disk for entries as they came. PinBudget is for those that pins keep beyond that.
	Budget, PinBudget int64
	// Grows raises Budget to half of what PinBudget and other files leave of the disk, or to what an hour takes, as far as the disk has room.
	Grows bool
	Log   *slog.Logger
	// Synced, if set, is told whenever more has been synced. It must be quick. It may call the log.
	Synced func(through Stamp)
	// Abridge, if set, returns as much of an entry's data as shows which sensors it has.
	Abridge func(*Entry) []byte
}

// Log is one edge's log.
type Log struct {
	opts    Options
	hurry   chan struct{}
	untidy  chan struct{}
	closing chan struct{}
	turn    chan struct{} // Held by whoever works on the files: Run, and then Close.

	writer tailWriter // The committing goroutine's own.

	// tidying is held while blocks or the about file are worked on. Changing about needs mu as well.
	tidying      chan struct{}
	aboutUnsaved bool
	openedAt     Stamp // The last stamp from before Open.
	hasReserve   bool

	sifting chan struct{} // Held from a sift's look at the pins until its losses are noted.
	forgone forgone
	warm    warmParts
	// damagedAgain says that damage has been found since about.MendedAfter was set. Changing it needs mu.
	damagedAgain atomic.Bool

	mu           sync.Mutex
	segments     []*segment // By rising stamp. The slice is replaced or appended to, never changed.
	carries      map[int]carries
	about        about
	pins         pins // Nil until the first Pin.
	last, synced Stamp
	closed       bool
	mishaps      int
	disk         vfs.DiskUsage // As last measured.

	unsynced, unpacked int64 // Bytes.
	writeErr, tidyErr  error
	syncBegan          time.Time // Zero between syncs.
	syncTime           time.Duration
	stalledAt          time.Time
	troubledAt         map[records.Reason]time.Time
}

// Run commits, tidies and scrubs, until ctx ends or the log is closed.
func (l *Log) Run(ctx context.Context) {
	select {
	case l.turn <- struct{}{}:
	case <-l.closing:
		return
	}
	defer func() { <-l.turn }()
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() { l.keepCommitting(ctx) })
	loops.Go(func() { l.keepTidying(ctx) })
	loops.Go(func() { l.keepScrubbing(ctx) })
	select {
	case <-ctx.Done():
	case <-l.closing:
	}
	cancel()
	loops.Wait()
}

// Close stops Run, and syncs what has been appended.
func (l *Log) Close() error {
	l.mu.Lock()
	wasClosed := l.closed
	l.closed = true
	l.mu.Unlock()
	if wasClosed {
		return nil
	}
	close(l.closing)
	l.turn <- struct{}{}
	defer l.writer.close()
	if err := l.commit(); err != nil {
		return err
	}
	l.noteClosed()
	return nil
}

// Append adds an entry, which can be read at once. It keeps e.Data, and never waits for the disk.
// While the disk fails, entries wait in memory. It returns ErrBehind once too many do.
func (l *Log) Append(e Entry) (Stamp, error) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
		return 0, errClosed
	case l.unsynced >= maxUnsynced || l.unpacked >= maxUnpacked:
		return 0, ErrBehind
	}
	l.last = max(l.last+1, Stamp(now.UnixNano()))
	s := l.newest()
	if s == nil || s.sealed {
		s = newSegment(l.last, now)
		l.follow(s)
	}
	l.add(s, l.last, &e)
	s.touched = now
	if s.memory >= maxSegment {
		s.sealed = true
	}
	return l.last, nil
}

// add puts an entry in a segment that is not yet packed. The caller holds l.mu.
func (l *Log) add(s *segment, stamp Stamp, e *Entry) {
	r := s.part(e.Turbine).newRecord(stamp, e)
	s.add(r)
	l.unsynced += r.size()
	l.unpacked += r.size()
	if r.sumsUp() {
		l.carries[r.Turbine] = append(l.carries[r.Turbine], carryOf(r))
	}
}

func (l *Log) newest() *segment {
	if len(l.segments) == 0 {
		return nil
	}
	return l.segments[len(l.segments)-1]
}

// Hurry asks for a sync now, and not on the next beat.
func (l *Log) Hurry() { chans.Signal(l.hurry) }

// Synced returns the stamp up to which entries survive a power loss.
func (l *Log) Synced() Stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.synced
}

// Last returns the stamp of the last entry that was appended, or zero.
func (l *Log) Last() Stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Born returns when the log's folder was begun, or put back from an old copy. It may lack what came before.
func (l *Log) Born() sample.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.about.Born
}

// Stalled reports whether the log can't write, or has lately taken too long over a sync.
func (l *Log) Stalled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	stuck := !l.syncBegan.IsZero() && time.Since(l.syncBegan) > stall
	return l.writeErr != nil || stuck || time.Since(l.stalledAt) < 2*stall
}

// Usage is what a log takes up, and how it fares.
type Usage struct {
	Memory, Kept, Pinned int64       // Bytes. Kept counts against Budget, and Pinned against PinBudget.
	Oldest               sample.Time // When the oldest entry came, of those that no pin need keep. Zero if there is none.
	Dropped              bool        // It has let go of entries that came before Oldest.
	SyncTime             time.Duration
	// Budget is the one in force. The disk has Room for so much of it, and an hour of entries takes Hour.
	Budget, Room, Hour int64
	// Problems has DiskFailed while the disk fails or after damage was found, HoldFull while entries
	// are dropped that are under an hour old, and OutboxFull while pinned ones are.
	Problems []records.Reason
}

// Usage returns the log's present state.
func (l *Log) Usage() Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := Usage{SyncTime: l.syncTime, Dropped: l.about.hasDropped()}
	for _, s := range l.segments {
		u.Memory += s.memory
		if s.isRemnant() {
			u.Pinned += s.size
			continue
		}
		u.Kept += s.size
		if u.Oldest == 0 {
			u.Oldest = sample.Time(s.first)
		}
	}
	u.Hour = l.hourSize()
	u.Budget, u.Room = l.budget(&u)
	failing := l.writeErr != nil || l.tidyErr != nil
	for _, reason := range []records.Reason{records.HoldFull, records.OutboxFull, records.DiskFailed} {
		if time.Since(l.troubledAt[reason]) < news || reason == records.DiskFailed && failing {
			u.Problems = append(u.Problems, reason)
		}
	}
	return u
}

// trouble notes a problem for Usage, and logs it unless it is known.
func (l *Log) trouble(reason records.Reason, message string, args ...any) {
	l.mu.Lock()
	known := time.Since(l.troubledAt[reason]) < news
	l.troubledAt[reason] = time.Now()
	l.mu.Unlock()
	if !known {
		l.opts.Log.Warn(message, args...)
	}
}

func (l *Log) path(name string) string { return l.opts.FS.PathJoin(l.opts.Dir, name) }
