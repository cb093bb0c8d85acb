package ingest

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// flagNoValues returns well-formed runs with each mark for "no value" flagged as bad. It copies them only if they have one.
func flagNoValues(runs []byte, kinds []catalog.Kind) []byte {
	var flagged []byte
	var r sample.Run
	copied := 0
	for at := 0; at < len(runs); {
		size, _ := r.Parse(runs[at:])
		if int(r.Kind) < len(kinds) && kinds[r.Kind].FlagNoValues(&r) {
			flagged, copied = r.Append(append(flagged, runs[copied:at]...)), at+size
		}
		at += size
	}
	if flagged == nil {
		return runs
	}
	return append(flagged, runs[copied:]...)
}
