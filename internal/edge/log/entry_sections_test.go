package log

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestSectionsOfBothFormsAreFoundWithNoAllocation(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for _, form := range []Form{Batch, Field} {
		e := Entry{Form: form}
		var want [][]byte
		for kind := range sample.KindID(100) {
			section := anyRun(rng, kind)
			if form == Field {
				section = AppendSection(nil, kind, section)
			}
			want, e.Data = append(want, section), append(e.Data, section...)
		}
		count := testing.AllocsPerRun(10, func() {
			found := 0
			for kind, section := range e.Sections() {
				if int(kind) == found && bytes.Equal(section, want[kind]) {
					found++
				}
			}
			if found != len(want) {
				t.Fatalf("form %d: found %d sections of %d", form, found, len(want))
			}
		})
		if count > 0 {
			t.Errorf("form %d takes %v allocations", form, count)
		}
	}
}
