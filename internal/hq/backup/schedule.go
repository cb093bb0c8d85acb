package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	lookEvery = time.Second
	// A machine's turn lasts for turnLasts after it last said that it was at work.
	turnLasts = time.Minute
	// retryAfter follows a failure. It lets the other machines try first.
	retryAfter = time.Minute
	// leaderWaits leaves the work to a machine that judges no snapshots.
	leaderWaits = 3 * lookEvery
)

// progress is the archive's record of its backups.
type progress struct {
	Last sample.Time `cbor:",omitempty"` // The moment that the last one is of.
	// Machine has the turn, Until then.
	Machine string      `cbor:",omitempty"`
	Until   sample.Time `cbor:",omitempty"`
}

func readProgress(from index.Reader) (index.Record[progress], progress, error) {
	record, err := index.Get[progress](from, index.Backups.Key())
	if record.Value == nil {
		return record, progress{}, err
	}
	return record, *record.Value, nil
}

// Last returns the time of the last scheduled backup, or zero.
func Last(from index.Reader) (sample.Time, error) {
	_, p, err := readProgress(from)
	return p.Last, err
}

// Schedule is one machine's part in taking backups. The machines that have one take turns.
type Schedule struct {
	Machine string
	Archive *archive.Archive
	Trends  *store.Store
	// HasTrends reports whether this machine has copied those of the others.
	HasTrends func() bool
	// Now is the time by which old backups are deleted. It must not rest on one clock.
	Now func() sample.Time
	// Open is called for each backup, so new keys need no restart.
	Open func() (*Bucket, *trust.Authority, error)
	Log  *slog.Logger

	sound map[string]int64 // For each try's Bucket.

	mu       sync.Mutex
	every    time.Duration
	began    sample.Time
	failure  error
	failedAt sample.Time
}

// Problems says in plain words what is wrong with the backups. The Schedule may be nil.
func (s *Schedule) Problems() (problems []string) {
	if s == nil {
		return nil
	}
	last, err := Last(s.Archive)
	if err != nil { // The archive reports that.
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil && s.failedAt >= last {
		problems = append(problems, "backing up to the bucket: "+s.failure.Error())
	}
	switch limit := sample.Now() - sample.Time(2*s.every+turnLasts); {
	case s.every == 0:
	case last == 0 && s.began < limit:
		problems = append(problems, "no backup has been finished yet")
	case last != 0 && last < limit:
		problems = append(problems, fmt.Sprintf("backups are overdue: the last is of %s UTC", last.UTC().Format(time.DateTime)))
	}
	return problems
}

// Run returns when ctx has ended.
func (s *Schedule) Run(ctx context.Context) {
	s.sound = map[string]int64{}
	for pause := lookEvery; chans.Sleep(ctx, pause); {
		err := s.next(ctx)
		if ctx.Err() != nil {
			return
		}
		s.mu.Lock()
		s.failure, s.failedAt = err, sample.Now()
		s.mu.Unlock()
		if pause = lookEvery; err != nil {
			s.Log.Error("could not back up", "error", err)
			pause = retryAfter
		}
	}
}

func (s *Schedule) open() (*Bucket, *trust.Authority, error) {
	bucket, authority, err := s.Open()
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.every = bucket.Every; s.began == 0 {
			s.began = sample.Now()
		}
	}
	return bucket, authority, err
}

// next waits for this machine's turn, and takes a backup.
func (s *Schedule) next(ctx context.Context) error {
	bucket, _, err := s.open()
	if err != nil {
		return err
	}
	for !s.HasTrends() || !s.claim(ctx, bucket.Every) {
		if !chans.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	defer func() { _ = s.change(ctx, func(p *progress) { p.Machine, p.Until = "", 0 }) }() // Or else the turn runs out.
	turn, end := context.WithCancelCause(ctx)
	var keeper sync.WaitGroup
	defer keeper.Wait()
	defer end(nil)
	keeper.Go(func() { end(s.keepTurn(turn)) })
	if err = s.take(turn); turn.Err() != nil {
		return context.Cause(turn)
	}
	return err
}

func (s *Schedule) take(ctx context.Context) error {
	bucket, authority, err := s.open()
	if err != nil {
		return err
	}
	bucket = new(*bucket)
	bucket.sound = s.sound
	at, damage := bucket.Save(ctx, s.Archive, s.Trends, authority)
	if at.IsZero() {
		return damage
	}
	s.Log.Info("backed up", "took", time.Since(at).Round(time.Millisecond))
	if err := s.change(ctx, func(p *progress) { p.Last = sample.Now() - sample.Time(time.Since(at)) }); err != nil {
		return err
	}
	if err := bucket.Prune(ctx, authority, s.Now().UTC()); err != nil {
		return fmt.Errorf("check the earlier backups, and delete old ones: %w", err)
	}
	return damage
}

// claim takes the turn if a backup is due, and no other machine has it. A time that is far ahead is from a wrong clock.
func (s *Schedule) claim(ctx context.Context, every time.Duration) bool {
	record, p, err := readProgress(s.Archive)
	age, left := time.Duration(sample.Now()-p.Last), time.Duration(p.Until-sample.Now())
	if err != nil || !s.Archive.Ready() || age.Abs() < every || p.Machine != s.Machine && 0 < left && left < 2*turnLasts {
		return false
	}
	if s.Archive.Leader() == s.Machine && !chans.Sleep(ctx, leaderWaits) {
		return false
	}
	p.Machine, p.Until = s.Machine, sample.Now()+sample.Time(turnLasts)
	return s.write(ctx, record, p) == nil
}

func (s *Schedule) keepTurn(ctx context.Context) (err error) {
	for err == nil && chans.Sleep(ctx, turnLasts/4) {
		err = s.change(ctx, func(p *progress) { p.Until = sample.Now() + sample.Time(turnLasts) })
	}
	return err
}

// change edits the record, while this machine has the turn.
func (s *Schedule) change(ctx context.Context, edit func(*progress)) error {
	for {
		record, p, err := readProgress(s.Archive)
		if err != nil {
			return err
		}
		if p.Machine != s.Machine {
			return errors.New("another machine has taken over")
		}
		edit(&p)
		if err := s.write(ctx, record, p); !errors.Is(err, archive.ErrConflict) {
			return err
		}
	}
}

func (s *Schedule) write(ctx context.Context, old index.Record[progress], p progress) error {
	ctx, cancel := context.WithTimeout(ctx, turnLasts/2)
	defer cancel()
	b := archive.Batch{If: []archive.Condition{old.Unchanged()}, Vital: true} // A full disk is no reason to stop.
	index.Set(&b, old.Key, p)
	_, err := s.Archive.Write(ctx, &b)
	return err
}
