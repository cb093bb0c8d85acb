package sample

import "math"

// Digest adds up a hash of every sample of some encoded runs that lies in a span. Each hash covers
// the sample's sensor, time, numbers, value and quality. So a digest doesn't depend on how the
// samples are put into runs, and that of two spans together is the sum of theirs.
func Digest(runs []byte, span Span) uint64 {
	var sum uint64
	for whole := range Runs(runs) {
		r := whole.Clip(span)
		for row := range r.Count {
			shared := stir(uint64(r.Time(row)))
			if r.Incarnation < Stepped {
				shared = stir(shared ^ (r.Seq + uint64(row)))
			}
			shared = stir(shared ^ uint64(r.Offset) ^ uint64(r.Incarnation)<<32)
			for column := range r.Sensors {
				cell := uint64(r.First+column)<<8 | uint64(r.QualityAt(row, column))
				sum += stir(stir(shared+cell) ^ math.Float64bits(r.Value(row, column)))
			}
		}
	}
	return sum
}

// stir gives different words different, unlike results.
func stir(word uint64) uint64 {
	word = (word + 1) * 0x9e3779b97f4a7c15
	return word ^ word>>32
}
