package log

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// measuredAfter is how long a log must have been filling before that says what an hour takes.
	measuredAfter = 10 * time.Minute
	// A budget grows only while one part of the disk in so many stays free.
	spareShare = 10
	// mostSpread bounds a budget that goes by the disk's size. The log's indexes take about 0.6 MB of memory for each GB.
	mostSpread = 250e9
)

// hourSize returns the bytes that an hour of entries takes, with a twentieth to spare. Until it can tell, it counts those that it has.
// The caller holds l.mu.
func (l *Log) hourSize() (size int64) {
	var oldest time.Time
	hourAgo := time.Now().Add(-enough)
	for _, s := range l.segments {
		if s.isRemnant() {
			continue
		}
		if oldest.IsZero() {
			oldest = time.Unix(0, int64(s.first))
		}
		if s.touched.After(hourAgo) {
			size += s.size
		}
	}
	if age := time.Since(oldest); measuredAfter <= age && age < enough {
		size = int64(float64(size) * float64(enough) / float64(age))
	}
	return size + size/20
}

// budget returns what the log may keep, and how much of that its disk has room for. The caller holds l.mu.
func (l *Log) budget(u *Usage) (budget, room int64) {
	budget, room = l.opts.Budget, u.Kept+int64(l.disk.AvailBytes)
	if l.opts.Grows {
		budget = max(budget, min(u.Hour, room-max(lowSpace, int64(l.disk.TotalBytes)/spareShare)))
	}
	if l.opts.Grows && l.disk != unmeasured {
		budget = max(budget, min((room+u.Pinned-l.opts.PinBudget)/2, mostSpread))
	}
	return budget, max(0, min(budget, room-lowSpace))
}

// unmeasured stands for a disk whose size is not known. Only the budgets count then.
var unmeasured = vfs.DiskUsage{AvailBytes: math.MaxInt64 / 2}

// freeSpace measures the disk.
func (l *Log) freeSpace() int64 {
	disk, err := l.opts.FS.GetDiskUsage(l.opts.Dir)
	if err != nil {
		disk = unmeasured
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.disk = disk
	return int64(disk.AvailBytes)
}
