package series

import "github.com/windsnap/windsnap/internal/sample"

// OnTimeThrough returns how far all the group's sources have come, or zero unless each is on time and in no doubt.
func (w *Watch) OnTimeThrough() (through sample.Time) {
	for source, counts := range w.sources {
		switch dated := source.DatedThrough(); {
		case !counts:
		case dated == 0:
			return 0
		case through == 0 || dated < through:
			through = dated
		}
	}
	return through
}
