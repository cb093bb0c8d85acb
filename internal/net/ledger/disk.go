package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
)

// withNoCopy is what to do when no machine has the group's data. Merely taking the log away leaves a machine waiting for the others.
const withNoCopy = "restore headquarters from a backup, or begin the farm's ledger again, as the runbook says"

// diskQueue is what the log in memory has and the file lacks.
type diskQueue struct {
	wake    bell
	entries []*pb.Entry
	// promises are votes and acknowledgements, which must not leave before the fsync.
	promises []*pb.Message
	bytes    int
	rewrite  bool      // Start a new file from the snapshot.
	sync     bool      // Even if only the commit index has changed.
	commit   uint64    // The commit index in the last fsync.
	since    time.Time // When the fsync that is under way began.
	err      error
	// took is how long the last two fsyncs did. The second ended at syncedAt.
	took     [2]time.Duration
	syncedAt time.Time
}

// write is one turn of the disk's goroutine.
type write struct {
	life          *life
	record        record
	snapshot      *pb.Snapshot
	rewrite, sync bool
	promises      []*pb.Message
}

// LogSize returns the size of the log in a folder, or zero. Open needs as much room again, since it writes the log anew.
func LogSize(disk vfs.FS, dir string) int64 {
	info, err := disk.Stat(disk.PathJoin(dir, logName))
	if err != nil {
		return 0
	}
	return info.Size()
}

// load begins the life that the log holds, or a new one.
func (g *Group) load() error {
	path := g.cfg.FS.PathJoin(g.cfg.Dir, logName)
	data, err := durable.Read(g.cfg.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		g.renew(identity{})
		return nil
	} else if err != nil {
		return fmt.Errorf("read the ledger: %w", err)
	}
	last, store, err := parseLog(data)
	switch {
	case errors.Is(err, errDamaged) && len(g.cfg.Peers) > 1:
		g.log.Error("the ledger's log is damaged; rejoining with a copy from the others", "file", path)
		g.renew(identity{Rejoin: true})
		return nil
	case errors.Is(err, errDamaged):
		return fmt.Errorf("%s is damaged (%w) and no other machine has a copy: %s", path, err, withNoCopy)
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err := g.begin(last.Self, store); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	g.bootSerial, g.saved = last.Serial, true
	maps.Copy(g.seen, last.Seen)
	g.advance()
	return nil
}

// enqueue takes Raft's request to write. The log in memory changes at once, so a
// member applies what a majority has committed even while its own disk lags.
func (g *Group) enqueue(m *pb.Message) {
	if m.Snapshot != nil {
		check(g.store.ApplySnapshot(m.Snapshot))
		check(g.install(m.Snapshot))
		g.disk.rewrite = true
	}
	check(g.store.Append(m.Entries))
	if m.Term != nil {
		g.hard = &pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	g.disk.entries = append(g.disk.entries, m.Entries...)
	g.disk.bytes += weigh(m.Entries) + entryWeight
	for _, r := range m.Responses {
		if r.GetType() == pb.MsgStorageAppendResp {
			g.step(r)
		} else {
			g.disk.promises = append(g.disk.promises, r)
		}
	}
	g.disk.wake.ring()
}

// syncCommit has the commit index synced, though no entry follows. Raft can do without, but after a power cut it is all
// that a member knows of what happened, until there is a quorum. A slow disk is spared, since the next entry would wait.
func (g *Group) syncCommit() {
	if g.hard.GetCommit() > g.disk.commit && g.disk.since.IsZero() && time.Since(g.slowAt) >= slowFor {
		g.disk.sync = true
		g.disk.wake.ring()
	}
}

// SyncCommit has that done now, and not at the next tick, if the disk is quick. It reports whether it is.
func (g *Group) SyncCommit() (isQuick bool) {
	const quick = 60 * time.Millisecond
	g.mu.Lock()
	defer g.mu.Unlock()
	isQuick = g.disk.err == nil && max(min(g.disk.took[0], g.disk.took[1]), age(g.disk.since)) < quick
	if isQuick && g.hard.GetCommit() > g.disk.commit {
		g.disk.sync = true
		g.disk.wake.ring()
	}
	return isQuick
}

func (g *Group) runDisk() {
	file := logFile{fs: g.cfg.FS, path: g.cfg.FS.PathJoin(g.cfg.Dir, logName), version: g.cfg.protocol(), spare: g.cfg.Spare}
	defer file.close()
	for g.disk.wake.wait(g.ctx) {
		w := g.nextWrite(&file.last)
		err := file.write(w)
		g.wrote(w, err)
		if err != nil {
			chans.Sleep(g.ctx, time.Second)
		} else if w.sync && g.cfg.Synced != nil {
			g.cfg.Synced(w.record.Commit)
		}
	}
}

func (g *Group) nextWrite(last *record) *write {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := &g.disk
	w := &write{life: g.life, rewrite: q.rewrite, promises: q.promises, record: record{
		Self: g.self, Serial: max(g.serial, g.bootSerial), Seen: maps.Clone(g.seen),
		Term: g.hard.GetTerm(), Vote: g.hard.GetVote(), Commit: g.hard.GetCommit(),
	}}
	entries := q.entries
	if w.rewrite {
		w.snapshot = must(g.store.Snapshot())
		entries = g.entriesAfter(w.snapshot.GetMetadata().GetIndex())
	}
	for _, e := range entries {
		w.record.Entries = append(w.record.Entries, entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Data: e.Data})
	}
	if w.sync = w.rewrite || q.sync || len(entries) > 0 || w.record.Term != last.Term || w.record.Vote != last.Vote; w.sync {
		w.record.Serial++
		q.since, q.commit = time.Now(), w.record.Commit
	}
	q.entries, q.promises, q.bytes, q.rewrite, q.sync = nil, nil, 0, false, false
	return w
}

func (g *Group) entriesAfter(index uint64) []*pb.Entry {
	last := must(g.store.LastIndex())
	if index >= last {
		return nil
	}
	return must(g.store.Entries(index+1, last+1, math.MaxUint64))
}

func (g *Group) wrote(w *write, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil && g.disk.err == nil {
		g.log.Error("the ledger cannot be written to disk", "error", err)
	}
	if w.sync {
		g.disk.took, g.disk.syncedAt = [...]time.Duration{g.disk.took[1], age(g.disk.since)}, time.Now()
	}
	g.disk.since, g.disk.err = time.Time{}, err
	switch {
	case w.life != g.life:
	case err != nil:
		// After a failed write or fsync nothing is known of the file, so make a new one.
		g.disk.rewrite = true
		g.disk.promises = append(w.promises, g.disk.promises...)
		g.disk.bytes += len(w.promises) * entryWeight
		g.disk.wake.ring()
	default:
		if w.sync {
			g.serial = w.record.Serial
		}
		if !g.saved && w.record.Self == g.self {
			g.saved = true
			g.review()
		}
		for _, m := range w.promises {
			g.route(m)
		}
		g.advance()
	}
}

// logFile belongs to the disk's goroutine.
type logFile struct {
	fs            vfs.FS
	path          string
	file          vfs.File
	version, salt uint32
	size, synced  int
	spare, room   int // The file has room up to that size.
	last          record
	buffer        []byte
}

func (f *logFile) write(w *write) error {
	if !w.sync && w.record.Commit == f.last.Commit {
		return nil
	}
	r := w.record
	var err error
	if w.rewrite {
		if !raft.IsEmptySnap(w.snapshot) {
			r.Snapshot = must(proto.Marshal(w.snapshot))
		}
		f.close()
		f.salt = uint32(random())
		data := appendFrame(appendHeader(nil, f.version, f.salt), f.salt, 0, &r)
		f.file, err = durable.Replace(f.fs, f.path, data)
		f.size, f.room = len(data), 0
	} else {
		data := appendFrame(f.buffer[:0], f.salt, f.synced, &r)
		if len(data) <= maxBatch {
			f.buffer = data
		}
		if _, err = f.file.Write(data); err == nil && w.sync {
			err = f.file.SyncData()
		}
		f.size += len(data)
	}
	if w.sync {
		f.synced = f.size
	}
	if err == nil && f.spare > 0 && f.room < f.size+f.spare/2 {
		_ = f.file.Preallocate(int64(f.size), int64(f.spare)) // Not every file system can, nor a full one.
		f.room = f.size + f.spare
	}
	f.last = record{Term: r.Term, Vote: r.Vote, Commit: r.Commit}
	return err
}

func (f *logFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}
