package edge

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	diaryEvery = 500 * time.Millisecond
	// Every edge commits once a second, so a ledger whose time is stillAfter old is not moving.
	stillAfter = 1250 * sample.Millisecond
	// The diary keeps settledFor of what every edge has told the ledger, since they don't all tell it at once.
	settledFor = sample.Minute
)

func (e *Edge) diaryPath() string { return e.opts.FS.PathJoin(e.opts.Settings.Data, datadir.Diary) }

// loadDiary goes on without one that is damaged. The farm may then declare some time unjudged that it had listened in.
func (e *Edge) loadDiary() (diary presence.Diary) {
	file, err := durable.Read(e.opts.FS, e.diaryPath())
	if err == nil {
		err = unmarshalSummed(file, &diary)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.opts.Log.Warn("the diary of when this edge listened can't be read", "error", err)
	}
	return diary
}

// runDiary keeps the diary on disk while the ledger stands still. One that moves shows by itself that the farm is listening.
func (e *Edge) runDiary(ctx context.Context) {
	for ticks := chans.Every(ctx, diaryEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var moved, accounted sample.Time
		e.Read(func(s *state.State) { moved, accounted = s.Now, s.AccountedThrough() })
		now := sample.Now()
		e.presence.Forget(max(min(accounted, moved)-settledFor, moved-state.LateLimit))
		if moved == 0 || now-moved < stillAfter {
			continue
		}
		// If the disk fails, the log says so, and the other edges still have this one's word.
		if file, err := durable.Replace(e.opts.FS, e.diaryPath(), marshalSummed(nil, e.presence.KeptDiary(time.Now()))); err == nil {
			file.Close()
		}
	}
}
