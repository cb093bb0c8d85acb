package series

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAStatusCodeHoldsUntilTheNextSample(t *testing.T) {
	const overridden = 0x00960000
	s := story{shape: tenHertz}
	for at := sample.Time(0); at < 9*second; at += 100 * ms {
		r := says(at, 1)
		if at >= 5*second && at < 6*second {
			r.Status = overridden
		}
		s.send(at, r)
	}
	want := records.Caveats{{Count: 1, Span: between(5*second-1, 6*second-1), Status: overridden}}
	expect(t, fmt.Sprint(s.read(between(second, 8*second)).Caveats), fmt.Sprint(want))
}
