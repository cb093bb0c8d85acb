package program

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/edge/sched"
)

const (
	// leftFree is more than the room below which the log drops samples.
	leftFree = 512 << 20
	// syncEvery keeps a program's writes from piling up in front of the log's.
	syncEvery   = 2 << 20
	partsSuffix = ".parts"
)

func (s *Store) programPath(m signed.Manifest) string { return s.fs.PathJoin(s.dir, m.ProgramSum) }

func (s *Store) partsDir(sum string) string { return s.fs.PathJoin(s.dir, sum+partsSuffix) }

// Parts counts those of a body that are there, from the first on.
func (s *Store) Parts(m signed.Manifest) (n int) {
	names, _ := s.fs.List(s.partsDir(m.Sum)) // Those that can't be listed are fetched again.
	for slices.Contains(names, strconv.Itoa(n)) {
		n++
	}
	return min(n, m.Parts())
}

// Part reads one.
func (s *Store) Part(m signed.Manifest, number int) ([]byte, error) {
	return durable.Read(s.fs, s.fs.PathJoin(s.partsDir(m.Sum), strconv.Itoa(number)))
}

// AddPart stores one, if the disk has room for the rest and the program.
func (s *Store) AddPart(m signed.Manifest, number int, data []byte) error {
	if err := durable.MakeDir(s.fs, s.partsDir(m.Sum)); err != nil {
		return err
	}
	if err := s.needRoom(m.Size - int64(number)*signed.PartSize + m.ProgramSize); err != nil {
		return err
	}
	f, err := durable.Replace(s.fs, s.fs.PathJoin(s.partsDir(m.Sum), strconv.Itoa(number)), slices.Clone(data)) // A vfs.File may change what it is given.
	if err != nil {
		return err
	}
	return f.Close()
}

func (s *Store) needRoom(bytes int64) error {
	usage, err := s.fs.GetDiskUsage(s.dir)
	if err == nil && usage.AvailBytes < uint64(bytes+leftFree) {
		err = fmt.Errorf("its disk needs %s free", api.Size(bytes+leftFree))
	}
	return err
}

// body reads the parts in order.
type body struct {
	ctx   context.Context
	store *Store
	of    signed.Manifest
	next  int
	rest  []byte
}

func (b *body) Read(p []byte) (n int, err error) {
	if len(b.rest) == 0 {
		if b.next == b.of.Parts() {
			return 0, io.EOF
		}
		if b.rest, err = b.store.Part(b.of, b.next); err != nil {
			return 0, err
		}
		b.next++
	}
	n = copy(p, b.rest)
	b.rest = b.rest[n:]
	return n, b.ctx.Err()
}

// Unpack makes the program of a whole body, unless that is there. If the parts give signed.ErrDamaged, it deletes them.
func (s *Store) Unpack(ctx context.Context, m signed.Manifest) error {
	turn, err := sched.Take(ctx)
	if err != nil {
		return err
	}
	defer turn.Leave()
	if s.check(m, turn) == nil {
		return nil
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, yielding{&body{ctx: ctx, store: s, of: m}, turn}); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != m.Sum {
		return errors.Join(fmt.Errorf("%w: what has come does not match its checksum", signed.ErrDamaged), s.fs.RemoveAll(s.partsDir(m.Sum)))
	}
	if err := s.needRoom(m.ProgramSize); err != nil {
		return err
	}
	f, err := durable.Draft(s.fs, s.programPath(m), nil)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := m.Unpack(&syncing{File: f}, yielding{&body{ctx: ctx, store: s, of: m}, turn}); err != nil {
		return err
	}
	return durable.Publish(s.fs, s.programPath(m), f)
}

// check reads a program whole.
func (s *Store) check(m signed.Manifest, turn *sched.Turn) error {
	f, err := s.fs.Open(s.programPath(m))
	if err != nil {
		return err
	}
	defer f.Close()
	return m.CheckProgram(yielding{f, turn})
}

// yielding lets more urgent work pass between reads.
type yielding struct {
	io.Reader
	turn *sched.Turn
}

func (y yielding) Read(p []byte) (int, error) {
	y.turn.Yield()
	return y.Reader.Read(p)
}

type syncing struct {
	vfs.File
	unsynced int
}

func (s *syncing) Write(p []byte) (int, error) {
	n, err := s.File.Write(slices.Clone(p)) // As in AddPart.
	if s.unsynced += n; err == nil && s.unsynced >= syncEvery {
		s.unsynced, err = 0, s.SyncData()
	}
	return n, err
}

// Tidy deletes all but what the choice names, and one package. The bodies stay for edges that are added or replaced.
func (s *Store) Tidy(wanted signed.Manifest) error {
	names, err := s.fs.List(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	state := s.choice.State()
	needed := []string{choiceFile, wanted.ProgramSum, wanted.Sum + partsSuffix, s.running.manifest().Sum + partsSuffix}
	for _, p := range []*Program{&state.Kept, state.Trying, &s.running} {
		for ; p != nil; p = p.Before {
			needed = append(needed, p.manifest().ProgramSum)
		}
	}
	for _, name := range names {
		if !slices.Contains(needed, name) {
			err = errors.Join(err, s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)))
		}
	}
	return err
}
