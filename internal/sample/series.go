package sample

// Point is one sample of one instance.
type Point struct {
	Time        Time // Farm time.
	Offset      Time // Farm time minus source time.
	Seq         uint64
	Value       float64
	Incarnation uint32
	Quality     Quality
}

// FarmIncarnations is the lowest incarnation that a farm uses where it numbers a source's samples itself.
// It takes a new one only when it has lost the numbers.
const FarmIncarnations uint32 = 0xfff00000

// Unnumbered is the incarnation of samples whose protocol has no sequence numbers. A run's Seq then means
// nothing, and a snapshot numbers them when it is read. Stepped is the same for samples that came
// over times which their sensor had filled already, as after its clock stepped back.
const (
	Unnumbered uint32 = 0xffffffff
	Stepped    uint32 = 0xfffffffe
)

// HasUnnumbered reports whether some encoded runs have samples that came with no numbers, as field samples do.
func HasUnnumbered(runs []byte) bool {
	for r := range Runs(runs) {
		if r.Incarnation >= Stepped {
			return true
		}
	}
	return false
}

// AppendPoints appends to dst the samples of one sensor in a run, if it has any.
func (r *Run) AppendPoints(dst []Point, sensor int) []Point {
	column := sensor - r.First
	if column < 0 || column >= r.Sensors {
		return dst
	}
	for row := range r.Count {
		dst = append(dst, Point{
			Time: r.Time(row), Offset: r.Offset, Seq: r.Seq + uint64(row),
			Value: r.Value(row, column), Incarnation: r.Incarnation, Quality: r.QualityAt(row, column),
		})
	}
	return dst
}
