package series

import (
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Derivation says how a stretch of a derived channel was calculated. Package prefix explains the terms.
type Derivation struct {
	_      struct{} `cbor:",toarray"`
	Prefix stage.PrefixID
	// Sources is the route.Stage's. Pass is the number of the pass that calculated the stretch.
	Sources, Pass uint64
	// Whole is from when that pass has read all that the farm was given, up to the stretch.
	Whole sample.Time
	Holes []KindHole // Those of the raw groups that it read.
	// WhyUnknown is for people. It is set if some of the latest outputs have no value.
	WhyUnknown string
}

// KindHole is a hole in one of a turbine's groups.
type KindHole struct {
	Kind sample.KindID
	Hole
}

// LostByFarm reports whether a hole is the farm's doing, and not its source's.
func LostByFarm(reason records.Reason) bool {
	return reason != records.SourceSilent && reason != records.SourceDropped
}
