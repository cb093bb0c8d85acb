// Package store keeps trends on one machine's disk: an edge's own farm's, or at headquarters every farm's.
//
// Rows form a set in which the highest version of each counts, so stores agree whatever the order in which
// they were given them. A digest of each day, period and cell shows where two differ. Damage costs only the
// rows that it hits: their digests change, and package share brings them again.
//
// A farm's day is a book (book.go). When a day has come to rest, it is packed and summed up (tidy.go).
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// mostLoaded bounds the books whose indexes are in memory.
const mostLoaded = 48

// ErrFull says that rows were refused for want of disk space.
var ErrFull = errors.New("the disk has too little room for trends")

// DirIn returns where the trends are in a machine's data folder, or in a backup.
func DirIn(folder string) string { return filepath.Join(folder, datadir.Trends) }

// Options say where a store is.
type Options struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
	// LeaveFree is the bytes of disk that it leaves to others, or a fifth of the disk if that is less.
	LeaveFree uint64
	// Clash, if set, is told of two rows that differ, of which the one that counts was made in ignorance of the other. It must be quick.
	// Each sensor then keeps the values that are of more samples. A mere copy of a store leaves it nil.
	Clash func(sample.Group, trend.Period)
}

// Store is safe for concurrent use.
type Store struct {
	Options
	losses  atomic.Uint64
	failure atomic.Pointer[error] // Of the last write.

	mu     sync.Mutex
	books  map[int]map[trend.Period]*book // By farm, and by the first period of the day.
	loaded []*book
}

// Open finds the books in a folder, which need not exist. It writes nothing.
func Open(opts Options) (*Store, error) {
	s := &Store{Options: opts, books: map[int]map[trend.Period]*book{}}
	farms, err := s.FS.List(s.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range farms {
		farm, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		files, err := s.FS.List(s.FS.PathJoin(s.Dir, name))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			date, isIndex := strings.CutSuffix(file, indexSuffix)
			if day, err := time.Parse(time.DateOnly, date); err == nil && isIndex {
				if err := s.book(farm, trend.PeriodOf(sample.At(day)), true).peek(); err != nil {
					return nil, err
				}
			}
		}
	}
	return s, nil
}

// book returns the one that has a period, or nil if there is none and none is to be begun.
func (s *Store) book(farm int, p trend.Period, begin bool) *book {
	s.mu.Lock()
	defer s.mu.Unlock()
	day := p.Floor(trend.Day)
	if s.books[farm][day] == nil && begin {
		if s.books[farm] == nil {
			s.books[farm] = map[trend.Period]*book{}
		}
		s.books[farm][day] = &book{store: s, farm: farm, day: day, busy: make(chan struct{}, 1)}
	}
	return s.books[farm][day]
}

// Farms lists those of which it has had rows.
func (s *Store) Farms() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.books))
}

// booksOf lists a farm's, the newest first.
func (s *Store) booksOf(farm int) []*book {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.books[farm]), func(a, b *book) int { return int(b.day - a.day) })
}

func (s *Store) noteLoaded(b *book) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loaded = append(s.loaded, b); len(s.loaded) > mostLoaded+len(s.books) {
		s.loaded[0].index.Store(nil)
		s.loaded = s.loaded[1:]
	}
}

// Losses counts the times that it has found damage. It may then lack rows that it once had.
func (s *Store) Losses() uint64 { return s.losses.Load() }

// Problems says in plain words why trends are not being stored, if so.
func (s *Store) Problems() []string {
	if err := s.failure.Load(); err != nil && *err != nil {
		return []string{fmt.Sprintf("trends are not being stored: %v", *err)}
	}
	return nil
}

// Put durably adds the rows that count in place of those it has.
func (s *Store) Put(ctx context.Context, farm int, chunks []trend.Chunk) (err error) {
	if len(chunks) == 0 {
		return nil
	}
	defer func() {
		if ctx.Err() == nil {
			s.failure.Store(&err)
		}
	}()
	if err := s.checkRoom(0); err != nil {
		return err
	}
	days := map[trend.Period][]trend.Chunk{}
	for _, c := range chunks {
		day := c.Cell.Period.Floor(trend.Day)
		days[day] = append(days[day], c)
	}
	// The newest go first: a row that is stored then shows that the later ones which came with it are.
	for _, day := range slices.Backward(slices.Sorted(maps.Keys(days))) {
		if err := s.book(farm, day, true).use(ctx, func(o *openBook) error { return o.put(days[day]) }); err != nil {
			return err
		}
	}
	return nil
}

// HasRoom reports whether Put would take rows.
func (s *Store) HasRoom() bool { return s.checkRoom(0) == nil }

func (s *Store) checkRoom(bytes int64) error {
	usage, err := s.FS.GetDiskUsage(s.FS.PathDir(s.Dir)) // If that can't be told, the write shows it.
	if err == nil && usage.AvailBytes < min(s.LeaveFree, usage.TotalBytes/5)+uint64(bytes) {
		return ErrFull
	}
	return nil
}

// Digest is that of a day or a period. It is zero if that has no rows.
type Digest struct {
	_      struct{} `cbor:",toarray"`
	Period trend.Period
	Sum    uint64
}

// CellDigest is that of a cell.
type CellDigest struct {
	_    struct{} `cbor:",toarray"`
	Cell trend.Cell
	Sum  uint64
}

// Days returns the digests of a farm's days, from that of a period on, the newest first.
func (s *Store) Days(farm int, from trend.Period) (days []Digest) {
	for _, b := range s.booksOf(farm) {
		if sum := b.digest.Load(); sum != 0 && b.day+trend.Day > from {
			days = append(days, Digest{Period: b.day, Sum: sum})
		}
	}
	return days
}

// Cells returns the digests of a day's cells, the newest first.
func (s *Store) Cells(ctx context.Context, farm int, day trend.Period) (cells []CellDigest, err error) {
	err = s.book(farm, day, false).use(ctx, func(o *openBook) error {
		for _, cell := range o.sorted(newestFirst) {
			if sum := o.cells[cell].digest; sum != 0 {
				cells = append(cells, CellDigest{Cell: cell, Sum: sum})
			}
		}
		return nil
	})
	return cells, err
}

// Rows returns those of a cell that count, by rising turbine.
func (s *Store) Rows(ctx context.Context, farm int, cell trend.Cell) (rows []trend.Encoded, err error) {
	err = s.book(farm, cell.Period, false).use(ctx, func(o *openBook) error {
		rows, err = o.rows(cell)
		return err
	})
	return rows, err
}

// Row returns a group's. If there is none, it has no version and no values.
func (s *Store) Row(ctx context.Context, farm int, g sample.Group, p trend.Period) (trend.Row, error) {
	row := trend.Row{Group: g, Period: p}
	rows, err := s.Rows(ctx, farm, row.Cell())
	if at, found := find(rows, g.Turbine); found {
		rows[at].Decode(row.Cell(), &row)
	}
	return row, err
}

func find(rows []trend.Encoded, turbine int) (at int, found bool) {
	return slices.BinarySearchFunc(rows, turbine, func(e trend.Encoded, turbine int) int { return e.Turbine - turbine })
}
