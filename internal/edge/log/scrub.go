package log

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A scrub reads every packed segment at scrubRate bytes a second. The first waits until a start's own work is over.
	scrubRate  = 4 << 20
	firstScrub = 5 * time.Minute
	scrubRest  = time.Hour
)

// keepScrubbing finds damage while another edge still has a copy.
func (l *Log) keepScrubbing(ctx context.Context) {
	for rest := firstScrub; chans.Sleep(ctx, rest); rest = scrubRest {
		l.mu.Lock()
		segments := l.segments
		l.mu.Unlock()
		for _, s := range segments {
			l.scrub(ctx, s)
		}
	}
}

func (l *Log) scrub(ctx context.Context, s *segment) {
	var views []*view
	l.mu.Lock()
	if s.packed {
		views = viewsOf(s)
	}
	l.mu.Unlock()
	for _, v := range views {
		if ctx.Err() == nil {
			var read int64
			sched.Do(sched.As(ctx, sched.Upkeep), func() { read = l.check(v) })
			chans.Sleep(ctx, time.Duration(read)*time.Second/scrubRate)
		}
	}
}

// Check reads the packed parts that may have some entries of one turbine, so that Holds knows of any damage to those.
func (l *Log) Check(entries []Entry) {
	views := l.viewsAround(entries)
	l.mu.Lock()
	views = slices.DeleteFunc(views, func(v *view) bool { return !v.segment.packed })
	l.mu.Unlock()
	for _, v := range views {
		l.check(v)
	}
}

// check notes any damage to a packed part, and returns how many bytes it has read.
func (l *Log) check(v *view) (read int64) {
	v.records = nil // So that the file is read, even if they are in memory.
	if l.open(v) != nil {
		return 0
	}
	defer v.close()
	read = v.part.Table.Size
	for _, c := range v.chunks {
		if _, err := readBlob(v.body, c.place); err != nil {
			_ = l.unreadable(v.segment, spot{place: c.place}, err) // That notes it.
		}
		read += c.Size
	}
	readBundles(v.tail, v.bundles(func(row int) sample.Kinds { return v.records[row].Kinds }), func(b *rowBundle, _ []byte, err error) {
		if read += b.Size; err != nil {
			_ = l.unreadable(v.segment, spot{b.place, true}, err)
		}
	})
	return read
}
