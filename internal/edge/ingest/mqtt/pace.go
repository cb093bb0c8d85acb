package mqtt

import (
	"sync/atomic"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

// leastSilence is how long a client that stays connected must be silent before an answer, to have waited for it.
// Most don't wait at all, and on slow disks their every pause ends in an answer.
const leastSilence = 250 * sample.Millisecond

// pace finds a connection's waits for the answers to its backlog.
type pace struct {
	paces  *ingest.Paces
	sender ingest.Sender
	// The reader counts the messages, and notes when the last came.
	messages, heard atomic.Int64
	answered        sample.Time
}

func (p *pace) noteRead(read *packet) {
	if read.typ == v5.PUBLISH {
		p.messages.Add(1)
		p.heard.Store(int64(sample.Now()))
	}
}

func (p *pace) noteAnswer() {
	since := max(p.answered, sample.Time(p.heard.Load()))
	if p.answered = sample.Now(); p.messages.Load() == 1 || p.answered-since >= leastSilence {
		p.paces.NoteWait(p.sender, since)
	}
}

func (p *pace) isTheFarms() bool { return p.paces.IsPaced(p.sender) }
