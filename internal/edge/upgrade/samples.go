package upgrade

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A file of the hold or the outbox is the magic line and then records. A record is a header and encoded runs:
//
//	crc of the rest of the header u32, turbine u32, kind u16, zero u16,
//	span from i64, span to i64, size of the runs u32, crc of the runs u32
const (
	magic      = "windsnap segments 1\n"
	headerSize = 36

	samplesDir = datadir.OldSamples
	lossesFile = "losses"

	// moveBytes is how much is copied before its old files are deleted, so the disk needs little more room.
	moveBytes = 32 << 20
	// patience is how long the log may take nothing before the upgrade gives up.
	patience = time.Minute
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// oldLoss is what 0.1.0's budgets had cost one group.
type oldLoss struct {
	Group sample.Group
	Gaps  []records.Gap
}

// Samples moves the hold and the outbox of 0.1.0 into the log that opts describe, which must not be open.
func Samples(dataDir string, opts log.Options) error {
	dir := opts.FS.PathJoin(dataDir, samplesDir)
	names, err := opts.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	opts.Synced = nil
	l, err := log.Open(opts)
	if err != nil {
		return err
	}
	go l.Run(context.Background()) // Until it is closed.
	opts.Log.Info("moving the samples of release 0.1.0 into the log", "files", len(names))
	m := mover{Options: opts, log: l, lost: map[int][]log.Loss{}}
	if err := errors.Join(m.moveAll(dir, names), l.Close()); err != nil {
		return fmt.Errorf("move %s into the log: %w", dir, err)
	}
	_ = opts.FS.Remove(dir) // It stays if somebody has put other files there.
	return durable.SyncDir(opts.FS, dataDir)
}

type mover struct {
	log.Options
	log *log.Log

	// What has been read since old files were last deleted.
	paths []string
	bytes int
	lost  map[int][]log.Loss
}

func (m *mover) moveAll(dir string, names []string) error {
	// Files are numbered in the order in which they were made, across both sorts.
	number := func(name string) string { return name[strings.Index(name, "-")+1:] }
	slices.SortFunc(names, func(a, b string) int { return strings.Compare(number(a), number(b)) })
	for _, name := range names {
		var err error
		path := m.FS.PathJoin(dir, name)
		switch {
		case name == lossesFile:
			m.copyLosses(path)
		case strings.HasPrefix(name, "hold-") || strings.HasPrefix(name, "outbox-"):
			err = m.copyFile(path)
		default:
			continue
		}
		m.paths = append(m.paths, path)
		if err == nil && m.bytes >= moveBytes {
			err = m.deleteCopied()
		}
		if err != nil {
			return err
		}
	}
	return m.deleteCopied()
}

// copyLosses only logs a failure, since no sample depends on the file.
func (m *mover) copyLosses(path string) {
	var losses []oldLoss
	if err := readRecord(m.FS, path, &losses); err != nil {
		m.Log.Error("the reasons for dropped samples are unreadable", "err", err)
	}
	for _, loss := range losses {
		for _, gap := range loss.Gaps {
			m.lose(loss.Group, gap.Span, gap.Reason)
		}
	}
}

func (m *mover) lose(g sample.Group, span sample.Span, reason records.Reason) {
	m.lost[g.Turbine] = append(m.lost[g.Turbine], log.Loss{Kinds: sample.KindsOf(g.Kind), Span: span, Reason: reason})
}

// copyFile stops quietly where a crash cut the file short, as 0.1.0 did.
func (m *mover) copyFile(path string) error {
	file, err := m.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReaderSize(file, 1<<20)
	head := make([]byte, headerSize)
	if _, err := io.ReadFull(in, head[:len(magic)]); err != nil || string(head[:len(magic)]) != magic {
		return unlessEnd(err)
	}
	for {
		if _, err := io.ReadFull(in, head); err != nil || le.Uint32(head) != crc32.Checksum(head[4:], castagnoli) {
			return unlessEnd(err)
		}
		runs := make([]byte, le.Uint32(head[28:]))
		if _, err := io.ReadFull(in, runs); err != nil {
			return unlessEnd(err)
		}
		g := sample.Group{Turbine: int(le.Uint32(head[4:])), Kind: sample.KindID(le.Uint16(head[8:]))}
		span := sample.Span{From: sample.Time(le.Uint64(head[12:])), To: sample.Time(le.Uint64(head[20:]))}
		if le.Uint32(head[32:]) != crc32.Checksum(runs, castagnoli) {
			m.lose(g, span, records.DiskFailed)
			continue
		}
		e := log.Entry{
			ID: log.ID{Taker: samplesTaker, Number: xxhash.Sum64(head)}, Turbine: g.Turbine, Form: log.Batch,
			Arrived: span.To, Span: span, Kinds: sample.KindsOf(g.Kind), Data: runs,
		}
		if err := m.retry(func() error { _, err := m.log.Append(e); return err }); err != nil {
			return err
		}
		m.bytes += headerSize + len(runs)
	}
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

var errUnsynced = errors.New("the disk has not taken them; is it full?")

func (m *mover) deleteCopied() error {
	synced := func() error {
		if m.log.Synced() < m.log.Last() {
			return errUnsynced
		}
		return nil
	}
	if err := m.retry(synced); err != nil {
		return err
	}
	if err := m.log.NoteLost(m.lost); err != nil {
		return err
	}
	for _, path := range m.paths {
		if err := m.FS.Remove(path); err != nil {
			return err
		}
	}
	m.paths, m.bytes = nil, 0
	clear(m.lost)
	return nil
}

// retry waits for the log until a step works.
func (m *mover) retry(step func() error) error {
	err := step()
	for began := time.Now(); err != nil && time.Since(began) < patience; err = step() {
		m.log.Hurry()
		time.Sleep(5 * time.Millisecond)
	}
	return err
}
