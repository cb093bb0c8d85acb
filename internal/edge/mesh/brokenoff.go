package mesh

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mostBrokenOff is how many of a turbine's are remembered.
const mostBrokenOff = 8

// BrokenOff is what a gateway still had to deliver when its connection broke, because the farm had held it back.
type BrokenOff struct {
	Kinds sample.Kinds
	Span  sample.Span
}

// TellBrokenOff gives every edge the backlogs whose connections have just broken.
func (b *Backlogs) TellBrokenOff(unread Unread) {
	if len(unread) == 0 {
		return
	}
	for name := range b.mesh.Statuses() {
		b.mesh.SendRecord(name, kindBrokenOff, unread)
	}
}

func (b *Backlogs) receiveBrokenOff(_ string, body []byte) {
	var unread Unread
	if records.Unmarshal(body, &unread) != nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for turbine, backlog := range unread {
		list := slices.DeleteFunc(b.brokenOff[turbine], func(old BrokenOff) bool { return old.Kinds == backlog.Kinds })
		list = append(list, BrokenOff{backlog.Kinds, sample.Span{From: backlog.From, To: sample.Now()}})
		b.brokenOff[turbine] = list[max(0, len(list)-mostBrokenOff):]
	}
}

// BrokenOff returns a turbine's latest, whether or not they have come since.
func (b *Backlogs) BrokenOff(turbine int) []BrokenOff {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.brokenOff[turbine])
}
