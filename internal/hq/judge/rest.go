package judge

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// A record may wait weeks for one farm's share. Its other blocks lack nothing, and their sheets are all that its next
// revision needs of them. So they give up their tracks, which are most of its memory, and read them again if a piece comes.

// restAfter is how long a block must have had no piece. Late samples come in runs, and each would have it read all again.
const restAfter = sample.Minute

func (b *block) isResting() bool { return b.tracks == nil }

// rest drops a block's tracks if it can.
func (j *judge) rest(b *block, now sample.Time) {
	if _, isDirty := j.dirty[b]; isDirty || b.isResting() || !b.ready() || b.sheet == nil || len(b.flaws) > 0 || b.doubted || now < b.pieceAt+restAfter {
		return
	}
	for member := range b.members {
		if !member.row.Value.Recorded() {
			return
		}
	}
	b.tracks = nil
}

// restAll looks at every block, once in restAfter.
func (j *judge) restAll(now sample.Time) {
	if since := now - j.restedAt; 0 <= since && since < restAfter {
		return
	}
	j.restedAt = now
	for _, like := range j.blocks {
		for _, b := range like {
			j.rest(b, now)
		}
	}
}

// rouse has a block's tracks read, unless it has them.
func (b *block) rouse() {
	if b.isResting() {
		b.tracks = make([]*assemble.Track, len(b.groups))
		b.reread(func(*assemble.Track) bool { return true })
	}
}
