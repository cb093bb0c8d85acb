package field

import (
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// rescue watches the notes that this machine holds. If some have unsealed samples and
// have stopped changing, it sends their turbine an empty message. Where the home died with
// the source, that starts the next, which seals what was acknowledged.
func (in *Inputs) rescue() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var before map[int]sample.Span
	for {
		select {
		case <-in.ctx.Done():
			return
		case <-ticker.C:
		}
		noted := in.Sink.Noted()
		for turbine, span := range noted {
			if span.Len() > noteMargin && span == before[turbine] {
				// A failure leaves the notes as they are, so this comes round again.
				in.running.Go(func() { _, _ = in.write(in.ctx, &message{turbine: turbine}) })
			}
		}
		before = noted
	}
}
