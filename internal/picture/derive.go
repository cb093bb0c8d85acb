package picture

import "github.com/windsnap/windsnap/internal/sample"

// Derive lists every step of an alert's rule as waiting for its marker.
func Derive(scope *Scope, _ *Sheet, _ func(Place, sample.Span) ([]byte, error)) (*Derived, error) {
	if scope.Rule == nil || len(scope.Rule.Plan.Steps) == 0 {
		return nil, nil
	}
	d := &Derived{}
	for i := range scope.Rule.Plan.Steps {
		id := StreamID{scope.Alert.Farm, i + 1, scope.Alert.Key}
		d.Streams = append(d.Streams, DerivedStream{Stream: Stream{id, scope.Window, true}})
		d.Missing = append(d.Missing, Missing{id, 1, scope.Window, MarkerMissing, Words(MarkerMissing), true})
	}
	return d, nil
}
