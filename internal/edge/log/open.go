package log

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Open opens a log, or begins one. What is damaged is noted as lost, and the rest is kept.
// Entries from the last tail files count as synced only once Run has written them again.
func Open(opts Options) (*Log, error) {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	l := &Log{
		opts: opts, disk: unmeasured,
		hurry: make(chan struct{}, 1), untidy: make(chan struct{}, 1), closing: make(chan struct{}), turn: make(chan struct{}, 1),
		tidying: make(chan struct{}, 1), carries: map[int]carries{}, troubledAt: map[records.Reason]time.Time{},
		sifting: make(chan struct{}, 1), forgone: forgone{declined: map[sample.Group]sample.Span{}},
	}
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("open the sample log in %s: %w", opts.Dir, err)
	}
	return l, nil
}

func (l *Log) recover() error {
	if err := durable.MakeDir(l.opts.FS, l.opts.Dir); err != nil {
		return err
	}
	if err := l.readAbout(); err != nil {
		return err
	}
	found, needless, err := l.list()
	if err != nil {
		return err
	}
	l.last = l.about.Last
	for i, s := range found {
		var next Stamp
		if i+1 < len(found) {
			next = found[i+1].first
		}
		if s.packed {
			err = l.recoverBlock(s)
		} else {
			err = l.recoverTail(s, next)
		}
		if err != nil {
			return err
		}
		l.last = max(l.last, s.last)
		if len(s.parts) == 0 {
			needless = append(needless, s.names()...)
			continue
		}
		s.touched = time.Unix(0, min(int64(s.last), s.touched.UnixNano()))
		l.follow(s)
	}
	l.callRoll()
	l.damagedAgain.Store(!l.troubledAt[records.DiskFailed].IsZero())
	l.synced = l.last
	if i := slices.IndexFunc(l.segments, func(s *segment) bool { return !s.packed }); i >= 0 {
		l.synced = l.segments[i].first - 1
	}
	if l.about.Born == 0 {
		l.about.Born = cmp.Or(l.Usage().Oldest, sample.Now())
	}

	// A log on a failing disk can still be read, and tidying tries these again or does without.
	l.about.Last = max(l.about.Last, l.synced)
	if l.aboutUnsaved {
		l.aboutUnsaved = l.saveAbout(l.about) != nil
	}
	if !l.aboutUnsaved && len(needless) > 0 && durable.SyncDir(l.opts.FS, l.opts.Dir) == nil {
		l.remove(needless...)
	}
	l.noteOpened()
	return nil
}

func (l *Log) readAbout() error {
	blob, err := durable.Read(l.opts.FS, l.path(aboutName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	exists := err == nil
	encoded, err := parseBlob(blob)
	if err != nil {
		if exists {
			l.trouble(records.DiskFailed, "the sample log's record of its losses is damaged", "file", aboutName)
		}
		l.about = about{Version: version}
		l.aboutUnsaved = true
		return nil
	}
	if err := records.Unmarshal(encoded, &l.about); err != nil {
		return err
	}
	if l.about.Version > version {
		return fmt.Errorf("it has version %d, which a later release of windsnap wrote", l.about.Version)
	}
	if l.about.Version < 2 {
		l.about.IsClosed = true // It didn't say. It has been stopped for the upgrade.
	}
	if l.about.Version < version {
		l.about.Version, l.aboutUnsaved = version, true
	}
	return nil
}

// list returns the folder's segments in order, known only by their names, and the files that a crash left behind.
func (l *Log) list() (found []*segment, needless []string, err error) {
	names, err := l.opts.FS.List(l.opts.Dir)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	isListed := func(name string) bool {
		_, ok := slices.BinarySearch(names, name)
		return ok
	}
	named := map[*segment]string{}
	for _, name := range names {
		s := segmentNamed(name)
		if s != nil && (!s.inTail || isListed(s.tailName())) {
			named[s] = name
		} else if s != nil || strings.HasSuffix(name, ".new") {
			needless = append(needless, name)
		}
	}
	// Of files that start at one stamp, the one that was made last comes first.
	age := func(s *segment) int {
		if s.packed {
			return -s.round
		}
		return 1
	}
	order := func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(age(a), age(b)), cmp.Compare(b.last, a.last))
	}
	for _, s := range slices.SortedFunc(maps.Keys(named), order) {
		if n := len(found); n == 0 || s.first > found[n-1].last {
			found = append(found, s)
		} else if !slices.Contains(found[n-1].names(), named[s]) {
			needless = append(needless, named[s])
		}
	}
	return found, needless, nil
}

// segmentNamed returns the empty segment that a file's name stands for, or nil.
func segmentNamed(name string) *segment {
	s := newSegment(0, time.Now())
	if _, err := fmt.Sscanf(name, blockName, &s.first, &s.last, &s.round); err == nil && name == s.blockName() {
		s.sealed, s.packed = true, true
		return s
	}
	if _, err := fmt.Sscanf(name, indexName, &s.first, &s.last); err == nil && name == fmt.Sprintf(indexName, s.first, s.last) {
		s.sealed, s.packed, s.inTail = true, true, true
		return s
	}
	if _, err := fmt.Sscanf(name, tailName, &s.first); err == nil && name == s.tailName() {
		s.last = s.first
		return s
	}
	return nil
}

func (l *Log) recoverBlock(s *segment) error {
	file, err := l.opts.FS.Open(l.path(s.blockName()))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.readIndex(file); err != nil {
		l.trouble(records.DiskFailed, "a file of the sample log can't be read", "file", s.blockName(), "err", err)
		if s.inTail && l.recoverWithoutIndex(s) {
			return nil
		}
		l.about.loseUnnamed(s.first, s.last)
		l.aboutUnsaved = true
	}
	if s.inTail {
		tail, err := l.opts.FS.Stat(l.path(s.tailName()))
		if err != nil {
			return err
		}
		s.size += tail.Size()
	}
	for turbine, p := range s.parts {
		l.carries[turbine] = append(l.carries[turbine], p.Carries...)
	}
	return nil
}

// recoverTail reads a tail file into memory. next is the first stamp of the segment after it, or zero.
func (l *Log) recoverTail(s *segment, next Stamp) error {
	data, err := durable.Read(l.opts.FS, l.path(s.tailName()))
	if err != nil {
		return err
	}
	l.takeTail(s, parseTail(data, s.first, cmp.Or(next, l.about.Last+1)))
	s.sealed = next != 0 || s.memory >= maxSegment
	return nil
}

// recoverWithoutIndex reads a packed segment's tail file into memory, if that reaches its last entry. Tidying then makes a new index.
func (l *Log) recoverWithoutIndex(s *segment) bool {
	data, err := durable.Read(l.opts.FS, l.path(s.tailName()))
	if err != nil {
		return false
	}
	content := parseTail(data, s.first, s.last+1)
	if n := len(content.records); n == 0 || content.records[n-1].stamp != s.last {
		return false
	}
	s.packed, s.inTail = false, false
	l.takeTail(s, content)
	return true
}

// takeTail fills an empty segment, and notes what is damaged as lost.
func (l *Log) takeTail(s *segment, content tailContent) {
	for _, r := range content.records {
		l.add(s, r.stamp, &r.Entry)
	}
	if len(content.damaged)+len(content.gaps) == 0 {
		return
	}
	l.trouble(records.DiskFailed, "a file of the sample log is damaged", "file", s.tailName())
	l.aboutUnsaved = true
	for _, g := range content.gaps {
		l.about.loseUnnamed(g.after, max(g.before, g.after+1))
	}
	for _, r := range content.damaged {
		s.last = max(s.last, r.stamp)
		lost := l.about.Lost[r.Turbine].draft()
		for kind := range r.Kinds.All() {
			lost.add(kind, records.DiskFailed, l.carries[r.Turbine].reach(r, kind), r.Form)
		}
		l.about = l.about.with(map[int]lossDraft{r.Turbine: lost})
	}
}

// remove deletes files that nothing needs. One that stays is found again by the next Open.
func (l *Log) remove(names ...string) {
	for _, name := range names {
		if err := l.opts.FS.Remove(l.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.opts.Log.Warn("can't delete a file of the sample log", "err", err)
		}
	}
}
