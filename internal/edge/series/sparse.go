package series

import "github.com/windsnap/windsnap/internal/sample"

// SparseStep is the longest step that Sparse makes.
const SparseStep = sample.Second

// Sparse returns some runs with only about one row for each SparseStep. It keeps both ends of each run, and of each longer step.
func Sparse(runs []byte) (sparse []byte) {
	var times, values, quality []byte
	for r := range sample.Runs(runs) {
		times, values, quality = times[:0], values[:0], quality[:0]
		width, kept := r.Sensors*r.Width(), r.Start
		for row := range r.Count {
			if row > 0 && row < r.Count-1 && r.Time(row+1)-kept <= SparseStep {
				continue
			}
			kept = r.Time(row)
			times, values = le.AppendUint64(times, uint64(kept)), append(values, r.Values[row*width:][:width]...)
			if r.Quality != nil {
				quality = append(quality, r.Quality[row*r.Sensors:][:r.Sensors]...)
			}
		}
		few := *r
		few.Count, few.Step, few.Times, few.Values, few.Incarnation = len(times)/8, 0, times, values, sample.Unnumbered
		if r.Quality != nil {
			few.Quality = quality
		}
		sparse = few.Append(sparse)
	}
	return sparse
}
