package field

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// rememberFor is how long a sample can be told from a different one with the same time.
	rememberFor = 16 * sample.Second
	bucketSpan  = 125 * sample.Millisecond
	maxMarks    = 1 << 15 // In one bucket: over twice what a turbine at 100 Hz needs.
)

// memory holds fingerprints of a turbine's recent samples, by source time. A sample that
// is not new is either a resend, which is acknowledged, or one that must be refused.
type memory [rememberFor / bucketSpan]struct {
	number sample.Time
	marks  []uint32
}

func fingerprint(r *Reading) uint32 {
	x := uint64(r.Time)*0x9e3779b97f4a7c15 + uint64(r.Kind)<<16 + uint64(r.Sensor)
	x = (x*0xbf58476d1ce4e5b9 ^ math.Float64bits(r.Value)) * 0x94d049bb133111eb
	return uint32((x ^ x>>32) * 0xbf58476d1ce4e5b9 >> 32)
}

func (m *memory) add(r *Reading) {
	number := r.Time / bucketSpan
	b := &m[uint64(number)%uint64(len(m))]
	if number > b.number {
		b.number, b.marks = number, b.marks[:0]
	}
	if number == b.number && len(b.marks) < maxMarks {
		b.marks = append(b.marks, fingerprint(r))
	}
}

func (m *memory) has(r *Reading) bool {
	return slices.Contains(m[uint64(r.Time/bucketSpan)%uint64(len(m))].marks, fingerprint(r))
}

// hasHad reports whether this home has taken a reading, or an earlier one has lately sealed its time.
func (q *sequencer) hasHad(s *sensor, r *Reading) bool {
	return r.Time <= s.vouched && r.Time > s.vouched-rememberFor || q.memory.has(r)
}
