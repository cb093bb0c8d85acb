package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// After any outage a switch's carries sum up its gateway's signs of life, in readings whose Offset is a length.
func TestOnlyACarriedSamplesOffsetIsEvidence(t *testing.T) {
	at := watchBegins + sample.Minute
	life := loggedOf(&lastvalue.Notice{Kind: lastvalue.Lived, From: watchBegins, Time: at}, 0)
	for _, offset := range []sample.Time{0, 5 * sample.Second} {
		change := logged{Reading: Reading{Time: watchBegins, Offset: offset, Value: 1}, entry: log.ID{Taker: 1, Number: 1}}
		carry := log.Entry{
			ID: log.ID{Taker: 1, Number: 2}, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: at, Span: sample.Span{From: at - 1, To: at},
			Kinds: sample.KindsOf(0), Data: log.AppendSection(nil, 0, slices.Concat(appendCarried(nil, change), appendCarried(nil, life))),
		}
		c := newCorrector([]log.Entry{carry}, Lineages{}, dating.Terms{Settled: watchBegins}, at)
		if has := c.hasEvidence([]Shape{{Sensors: 1, OnChange: true}}); has != (offset != 0) {
			t.Errorf("with an offset of %v, it has evidence: %t", offset, has)
		}
	}
}
