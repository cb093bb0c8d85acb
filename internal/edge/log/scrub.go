package log

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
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
		v.records = nil // So that the file is read, even if they are in memory.
		if ctx.Err() != nil || l.open(v) != nil {
			continue
		}
		read := v.part.Table.Size
		for _, c := range v.chunks {
			if _, err := readBlob(v.body, c.place); err != nil {
				_ = l.unreadable(s, spot{place: c.place}, err) // That notes it.
			}
			read += c.Size
		}
		readBundles(v.tail, v.bundles(func(row int) sample.Kinds { return v.records[row].Kinds }), func(b *rowBundle, _ []byte, err error) {
			if read += b.Size; err != nil {
				_ = l.unreadable(s, spot{b.place, true}, err)
			}
		})
		v.close()
		chans.Sleep(ctx, time.Duration(read)*time.Second/scrubRate)
	}
}
