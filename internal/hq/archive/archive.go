// Package archive is headquarters' store, on one machine or three: pieces by farm,
// group and span, and an ordered index of keys and values.
//
// Every batch, pieces and all, goes through a ledger. So when Write returns, one
// fsync on each of a majority has made data and index durable together. Each machine
// then builds the same index and the same packs, byte for byte, and so any part that
// is damaged or missing can be copied from another. Machines that once ran different
// releases may differ, so a copy is compared with the index, and made piece by piece if need be.
//
// No read returns bytes that fail their checksum.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

// Config describes one machine. Name, Peers and Join are as in ledger.Config.
type Config struct {
	Name  string
	Peers map[string]string
	Join  bool
	Dir   string
	FS    vfs.FS
	Net   mtls.Network
	Log   *slog.Logger

	// OnApply is told of each batch that takes effect while this machine is ready, in
	// order, once it can be read and before its Write returns. It may read, but it
	// must not write, call Barrier or wait.
	OnApply func(Applied)

	// Tests make these small. All machines must have the same packBytes.
	logBytes, packBytes int
}

// Status is the state of one machine's copy.
type Status struct {
	PieceBytes   int64 // In the whole archive.
	MissingBytes int64 // Of packs, yet to be copied here from the others.
	FreeBytes    int64 // On the disk; negative if unknown.
	Repaired     int64 // Bytes copied from the others since the start.
	Problems     []string
}

// Archive is one machine's part in the store. It is safe for concurrent use.
type Archive struct {
	cfg     Config
	log     *slog.Logger
	group   *ledger.Group
	opened  chan struct{}   // Closed once group and ctx are set.
	ctx     context.Context // The group's.
	packs   *packs
	peers   *peers
	running sync.WaitGroup
	wake    chan struct{} // For the caretaker.
	large   chan struct{} // Holds a token for each large batch that is in the ledger's hands.
	// turn is held by whoever changes or replaces the index.
	turn    chan struct{}
	skipped bool // OnApply has missed batches. Guarded by turn.

	mu       sync.Mutex
	index    *index // Nil while it is being replaced.
	state    state
	waiting  map[uint64]*waiter
	written  []*waiter // The few of those that are applied as they were written.
	problems map[string]string
	suspects map[packID]int // Counts the reasons for each.
	pins     int            // Copies under way, which need every pack to stay.
	cleared  []Range        // Of the index, whose room is yet to be given back.
	missing  int64
	repaired int64

	// These belong to the holder of turn. A damaged index goes on until command salvageAt, and the last salvage stopped at the key unsalvaged.
	salvageAt  uint64
	unsalvaged []byte
}

// waiter is a command of this machine's own.
type waiter struct {
	*command
	encoded []byte
	outcome
}

type outcome struct {
	index uint64
	err   error
}

// Open starts the machine, and returns before it has caught up. Barrier waits for that.
func Open(cfg Config) (*Archive, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.logBytes == 0 {
		cfg.logBytes, cfg.packBytes = 32<<20, 16<<20
	}
	packs, lock, err := claim(cfg.FS, cfg.Dir)
	if err != nil {
		return nil, err
	}
	a := &Archive{
		cfg: cfg, log: cfg.Log, packs: packs,
		opened: make(chan struct{}), wake: make(chan struct{}, 1), turn: make(chan struct{}, 1),
		large:   make(chan struct{}, largeAtOnce),
		waiting: map[uint64]*waiter{}, problems: map[string]string{}, suspects: map[packID]int{},
	}
	a.peers = &peers{addrs: a.others, dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return cfg.Net.Dial(ctx, addr, Service)
	}}
	if err := a.start(); err != nil {
		a.closeIndex()
		return nil, errors.Join(err, lock.Close())
	}
	listener := cfg.Net.Listen(Service)
	var workers sync.WaitGroup
	workers.Go(func() { mtls.Serve(a.ctx, listener, a.serve) })
	workers.Go(a.takeCare)
	workers.Go(a.dropRestoredMark)
	a.running.Go(func() {
		workers.Wait()
		a.group.Close()
		a.closeIndex()
		a.peers.close()
		a.packs.close()
		lock.Close()
	})
	return a, nil
}

func (a *Archive) start() error {
	cfg := a.cfg
	if err := checkNotRestoring(cfg.FS, cfg.Dir); err != nil {
		return err
	}
	a.dropBallast()
	if err := a.openIndex(); err != nil {
		if errors.Is(err, errVersion) || errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("open the index in %s: %w", cfg.Dir, err)
		}
		if len(cfg.Peers) <= 1 {
			return fmt.Errorf("open the index in %s: %w. No other machine has a copy, so if it is damaged, restore headquarters from a backup", cfg.Dir, err)
		}
		a.log.Error("the index cannot be opened; taking a copy from the others", "error", err)
	}
	if err := durable.SyncDir(cfg.FS, cfg.Dir); err != nil {
		return err
	}
	var err error
	a.group, err = ledger.Open(ledger.Config{
		Name: cfg.Name, Peers: cfg.Peers, Join: cfg.Join, Dir: cfg.FS.PathJoin(cfg.Dir, ledgerDir),
		FS: cfg.FS, Net: cfg.Net, Log: cfg.Log, Machine: machine{a},
		LogBytes: cfg.logBytes, Spare: ballastStep, Lazy: true, Seeded: a.state.Applied > 0, Mixed: true,
	})
	if err != nil {
		return err
	}
	a.ctx = a.group.Context()
	close(a.opened)
	return nil
}

// Close ends every goroutine.
func (a *Archive) Close() error {
	err := a.group.Close()
	a.running.Wait()
	return err
}

// Write applies a batch once, and returns its index when it is durable and can be read
// here. ErrConflict, ErrFull and ledger.ErrBusy mean that it was not applied. After
// any other error, it may have been, or yet be. So what its slices hold must never be changed.
//
// Large batches take turns, so a small one never has many of them ahead of it.
func (a *Archive) Write(ctx context.Context, b *Batch) (uint64, error) {
	for _, p := range b.Pieces {
		if p.Piece.Span.Empty() {
			return 0, fmt.Errorf("a piece of farm %d, turbine %d covers no time", p.Farm, p.Piece.Group.Turbine)
		}
	}
	deletes := len(b.Clear)+len(b.Delete)+len(b.Drop) > 0
	if free, reserve := a.space(); len(b.Pieces) > 0 && free < reserve || b.Bulk > 0 && reserve > 0 && free < reserve+2*int64(b.Bulk) || !deletes && !b.Vital && a.Full() {
		return 0, ErrFull
	}
	if b.large() {
		select {
		case a.large <- struct{}{}:
			defer func() { <-a.large }()
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return a.commit(ctx, &command{Batch: new(*b)})
}

func (a *Archive) commit(ctx context.Context, c *command) (uint64, error) {
	c.ID = rand.Uint64()
	encoded := c.encode()
	if len(encoded) > MaxBatch {
		return 0, fmt.Errorf("a batch of %d bytes is over the limit of %d", len(encoded), MaxBatch)
	}
	result := &waiter{c, encoded, outcome{err: ledger.ErrUnknown}} // It stays so if the batch came within a copied index.
	a.locked(func() {
		a.waiting[c.ID] = result
		if b := c.Batch; b != nil && len(b.Pieces) == 0 && b.large() { // A piece has fields that its encoding lacks.
			a.written = append(a.written, result)
		}
	})
	defer a.locked(func() {
		delete(a.waiting, c.ID)
		a.written = slices.DeleteFunc(a.written, func(w *waiter) bool { return w == result })
	})
	var err error
	if !a.group.Ready() {
		err = a.group.Barrier(ctx)
	}
	if err == nil {
		err = a.group.Commit(ctx, encoded)
	}
	if err == nil {
		return result.index, result.err
	}
	if problems := a.Status().Problems; len(problems) > 0 {
		err = fmt.Errorf("%s: %w", problems[0], err)
	}
	return 0, err
}

func (a *Archive) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// Barrier returns nil once reads here see every write that had returned, anywhere, before the call.
func (a *Archive) Barrier(ctx context.Context) error {
	for {
		if err := a.group.Barrier(ctx); err != nil || a.Ready() {
			return err
		}
		if !chans.Sleep(ctx, retryAfter/10) {
			return ctx.Err()
		}
	}
}

// Ready reports whether this machine has caught up, and so answers reads.
func (a *Archive) Ready() bool {
	ready := a.group.Ready()
	a.mu.Lock()
	defer a.mu.Unlock()
	return ready && a.index != nil && !a.index.withdrawn.Load()
}

// Full reports whether the disk has too little room even for records. Deleting still works.
func (a *Archive) Full() bool {
	free, reserve := a.space()
	return free < reserve/2
}

// Leader names the machine that leads, or is "" if none is known.
func (a *Archive) Leader() string { return a.group.Leader() }

// SetEager says whether this machine should be the next to lead.
func (a *Archive) SetEager(eager bool) { a.group.SetEager(eager) }

// Elected signals when this machine has begun to lead.
func (a *Archive) Elected() <-chan struct{} { return a.group.Elected() }

// Members lists the machines by name.
func (a *Archive) Members() []ledger.Member { return a.group.Members() }

// Remove retires a machine's name.
func (a *Archive) Remove(ctx context.Context, name string) error { return a.group.Remove(ctx, name) }

// Incarnation is a random number that changes when headquarters is restored from a
// backup, and the indexes of later batches are given out again.
func (a *Archive) Incarnation() uint64 { return a.group.Incarnation() }

// Status reports on this machine's copy.
func (a *Archive) Status() Status {
	var s Status
	free, reserve := a.space()
	if s.FreeBytes = free; reserve == 0 {
		s.FreeBytes = -1
	} else if free < reserve {
		s.Problems = append(s.Problems, fmt.Sprintf("the disk is full: %d MB are free, and new samples need %d MB", free>>20, reserve>>20))
	}
	if p := a.group.Problem(); p != "" {
		s.Problems = append(s.Problems, p)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s.PieceBytes, s.MissingBytes, s.Repaired = a.state.PieceBytes, a.missing, a.repaired
	if a.missing > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("%d MB of samples are yet to be copied from the other machines; keep those running", megabytes(a.missing)))
	}
	for _, topic := range slices.Sorted(maps.Keys(a.problems)) {
		s.Problems = append(s.Problems, a.problems[topic])
	}
	return s
}

// note records a problem for Status or, if err is nil, ends it.
func (a *Archive) note(topic string, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		delete(a.problems, topic)
		return
	}
	if a.problems[topic] == "" && !errors.Is(err, context.Canceled) {
		a.log.Error(topic, "error", err)
	}
	a.problems[topic] = topic + ": " + err.Error()
}

// space returns the disk's free bytes, and how many are kept for records and
// deletions. Both are zero if the disk doesn't say.
func (a *Archive) space() (free, reserve int64) {
	usage, err := a.cfg.FS.GetDiskUsage(a.cfg.Dir)
	if err != nil {
		return 0, 0
	}
	return int64(usage.AvailBytes), min(512<<20, int64(usage.TotalBytes/10))
}

// others lists the addresses of the other machines.
func (a *Archive) others() []string {
	var addrs []string
	for _, m := range a.group.Members() {
		if m.Name == a.cfg.Name {
			continue
		}
		if addr := a.cfg.Peers[m.Name]; addr != "" && addr != m.Addr {
			addrs = append(addrs, addr)
		}
		addrs = append(addrs, m.Addr)
	}
	return addrs
}
