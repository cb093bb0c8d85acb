package log

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// A segment is sealed after segmentAge, if by then it has its share of the budget. So a
	// small budget is kept in small steps, and a quiet farm doesn't make thousands of files.
	segmentAge     = 10 * time.Second
	budgetSegments = 512

	// recheck is how soon a remnant is held against the pins again.
	recheck = 10 * time.Second
	// smallRemnant is a size that is always worth joining to the next.
	smallRemnant = 64 << 10

	// With less than lowSpace free, the oldest entries go as if the budget were used up. The ledger needs room too.
	// With less than noSpace, pinned ones go as well.
	lowSpace = 256 << 20
	noSpace  = 32 << 20
	// The reserve is an empty file with space set aside. Dropping entries takes some writing first,
	// for which it is given up if something else fills the disk.
	reserveName = "reserve"
	reserveSize = 64 << 20
)

func (l *Log) keepTidying(ctx context.Context) {
	seconds := chans.Every(ctx, time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-seconds:
		case <-l.untidy:
		}
		err := l.tidy(ctx)
		l.mu.Lock()
		wasFailing := l.tidyErr != nil
		l.tidyErr = err
		l.mu.Unlock()
		if err != nil && !wasFailing {
			l.opts.Log.Error("can't tidy the sample log", "err", err)
		}
	}
}

// tidy does all the work on files but committing. Only it packs, replaces or removes segments.
func (l *Log) tidy(ctx context.Context) error {
	l.tidying <- struct{}{}
	defer func() { <-l.tidying }()
	l.sealOld()
	l.warm.forgetOld()
	l.keepReserve()
	errs := []error{l.retryAbout()}
	// A step reports whether it did something. Each comes round again, so that none starves the others.
	steps := []func() (bool, error){l.makeRoom, l.trimOutbox, l.packNext, l.joinRemnants}
	for len(steps) > 0 && ctx.Err() == nil {
		l.trimMemory()
		busy := false
		steps = slices.DeleteFunc(steps, func(step func() (bool, error)) bool {
			did, err := step()
			busy = busy || did
			errs = append(errs, err)
			return err != nil
		})
		if !busy {
			break
		}
	}
	_, err := l.releaseRemnant()
	return errors.Join(append(errs, err)...)
}

func (l *Log) sealOld() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.newest()
	if s != nil && !s.sealed && time.Since(s.begun) >= segmentAge && s.size >= l.opts.Budget/budgetSegments {
		s.sealed = true
	}
}

func (l *Log) retryAbout() error {
	if !l.aboutUnsaved {
		return nil
	}
	err := l.saveAbout(l.about)
	l.aboutUnsaved = err != nil
	return err
}

func (l *Log) trimMemory() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var memory int64
	for _, s := range slices.Backward(l.segments) {
		memory += s.memory
		if s.packed && s.records != nil && (memory > maxMemory || time.Since(s.touched) > recent) {
			s.leaveMemory()
		}
	}
}

// packNext writes the index of the oldest segment that is ready.
func (l *Log) packNext() (bool, error) {
	s := l.find(func(s *segment) bool { return s.sealed && !s.packed && s.written == len(s.records) })
	if s == nil {
		return false, nil
	}
	file, packed := pack(s)
	if err := l.writeFile(packed.blockName(), file); err != nil {
		return false, err
	}
	l.mu.Lock()
	l.replace([]*segment{s}, packed)
	l.enrol(packed)
	l.unpacked -= s.memory
	l.mu.Unlock()
	return true, nil
}

// find returns the oldest segment that fits, or nil.
func (l *Log) find(fits func(*segment) bool) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.segments, fits); i >= 0 {
		return l.segments[i]
	}
	return nil
}

// replace puts one segment, or none, in the place of some neighbours. The caller holds l.mu.
func (l *Log) replace(old []*segment, with ...*segment) {
	i := slices.Index(l.segments, old[0])
	l.segments = slices.Concat(l.segments[:i], with, l.segments[i+len(old):])
}

// remnants returns the remnants in order, or none while the pins are not known.
func (l *Log) remnants() (list []*segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if l.pins == nil || !s.isRemnant() {
			break
		}
		list = append(list, s)
	}
	return list
}

func (l *Log) keepReserve() {
	free := l.freeSpace()
	if free < noSpace {
		l.remove(reserveName)
		l.hasReserve = false
	}
	if l.hasReserve || free < lowSpace {
		return
	}
	file, err := l.opts.FS.Create(l.path(reserveName), vfs.WriteCategoryUnspecified)
	if err == nil {
		// Not every file system can set space aside. The log then relies on lowSpace alone.
		_ = file.Preallocate(0, reserveSize)
		l.hasReserve = file.Close() == nil
	}
}

// makeRoom sifts the oldest block, if the budget or the disk calls for it.
func (l *Log) makeRoom() (bool, error) {
	free, usage := l.freeSpace(), l.Usage()
	l.mu.Lock()
	pinsKnown := l.pins != nil
	l.mu.Unlock()
	if !pinsKnown || usage.Kept <= usage.Budget && free >= lowSpace {
		return false, nil
	}
	s := l.find(func(s *segment) bool { return !s.isRemnant() })
	if s == nil || !s.packed || time.Since(s.touched) <= recent {
		if free < noSpace {
			return l.dropPinned()
		}
		return false, nil
	}
	ranks := allRanks
	if usage.Pinned >= l.opts.PinBudget {
		released, err := l.releaseRemnant()
		if released || err != nil {
			return released, err
		}
		held, _, err := l.outbox()
		if err != nil {
			return false, err
		}
		ranks = held.worst - 1 // Only those get in for which others will go.
	}
	did, err := l.sift([]*segment{s}, ranks, 0)
	if did && usage.Kept <= usage.Budget && time.Since(s.touched) < enough {
		l.noteMishap()
	}
	return did, err
}

// dropPinned gives up the worst rank of a remnant.
func (l *Log) dropPinned() (bool, error) {
	held, least, err := l.outbox()
	if least == nil {
		return false, err
	}
	_, err = l.sift([]*segment{least}, held.worst-1, anyShare)
	return err == nil, err
}

// releaseRemnant sifts again the remnant that has waited longest, if enough of it is no longer needed.
func (l *Log) releaseRemnant() (bool, error) {
	list := l.remnants()
	if len(list) == 0 {
		return false, nil
	}
	s := slices.MinFunc(list, func(a, b *segment) int { return a.checked.Compare(b.checked) })
	if time.Since(s.checked) < recheck {
		return false, nil
	}
	s.checked = time.Now()
	return l.sift([]*segment{s}, allRanks, 0.25)
}

// joinRemnants joins two neighbours, unless the older is much the larger: so no byte is copied often.
func (l *Log) joinRemnants() (bool, error) {
	list := l.remnants()
	for i := len(list) - 1; i > 0; i-- {
		older, newer := list[i-1], list[i]
		if older.size+newer.size <= maxSegment/2 && older.size <= max(2*newer.size, smallRemnant) {
			return l.sift([]*segment{older, newer}, allRanks, 0)
		}
	}
	return false, nil
}
