package api

// sharedFrom is how many sensors a run needs for its rows' text to be worth keeping.
const sharedFrom = 3

// Lines writes one group's runs as JSON lines, just as Sample.AppendJSON would. It is faster,
// because it formats each row's number and time once for all sensors. Append is safe for concurrent use.
type Lines struct {
	farm, turbine int
	runs          []textRun
}

type textRun struct {
	Run
	positions []byte // Each row's, if they are kept.
	starts    []int  // Where each is in positions, and where the last ends.
}

// NewLines returns the lines of no runs yet.
func NewLines(farm, turbine int) *Lines { return &Lines{farm: farm, turbine: turbine} }

// Add takes the next run, and keeps its bytes.
func (l *Lines) Add(r *Run) {
	text := textRun{Run: *r}
	if r.Sensors >= sharedFrom {
		first, _ := r.Column(r.First)
		text.starts = make([]int, 1, r.Count+1)
		for s := range Samples(l.farm, l.turbine, &first) {
			text.positions = s.appendPosition(text.positions)
			text.starts = append(text.starts, len(text.positions))
		}
	}
	l.runs = append(l.runs, text)
}

// Append adds a line for each sample of a sensor, counted from 1.
func (l *Lines) Append(b []byte, sensor int) []byte {
	var stream []byte
	for i := range l.runs {
		r := &l.runs[i]
		column, ok := r.Column(sensor - 1)
		if !ok {
			continue
		}
		row := 0
		for s := range Samples(l.farm, l.turbine, &column) {
			if stream == nil {
				stream = s.appendStream(nil)
			}
			b = append(b, stream...)
			if r.positions == nil {
				b = s.appendPosition(b)
			} else {
				b = append(b, r.positions[r.starts[row]:r.starts[row+1]]...)
			}
			b = append(s.appendReading(b), '\n')
			row++
		}
	}
	return b
}
