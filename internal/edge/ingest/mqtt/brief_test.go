package mqtt

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
)

// A metric that also says that it is not null is no longer brief.
func TestBriefMetricsAreLoggedAsAnyOthers(t *testing.T) {
	for seed := range uint64(20) {
		var logged [2]string
		for form := range logged {
			onBench(t, func(b *bench) { logged[form] = b.sendDrawn(rand.New(rand.NewPCG(seed, 1)), form == 0) })
		}
		if logged[0] != logged[1] {
			t.Fatalf("seed %d: brief metrics give\n%s\nand others\n%s", seed, logged[0], logged[1])
		}
	}
}

// sendDrawn sends a birth and some data, with history, unknown aliases and gaps. It returns what was refused and logged.
func (b *bench) sendDrawn(dice *rand.Rand, isBrief bool) (outcome string) {
	names := []string{"power", b.farm.Catalog().Kinds[stopCommand].SensorName(0), "bdSeq", "no such sensor"}
	var birth []byte
	for alias, name := range names {
		birth = appendMetric(birth, name, 126+alias, time.Now().UnixMilli(), 0)
	}
	b.deliver(packet{topic: "spBv1.0/farm/NBIRTH/T1", payload: appendNumber(birth, payloadSeq, 0)})
	for seq := range int64(6) {
		time.Sleep(time.Second)
		var data []byte
		for range 12 {
			age, alias := dice.Int64N(1000), 126+dice.IntN(len(names))
			if dice.IntN(60) == 0 {
				alias = 7
			}
			var flags []byte
			if dice.IntN(3) == 0 {
				age, flags = 5*age, appendNumber(nil, metricHistorical, 1)
			}
			if !isBrief {
				flags = appendNumber(flags, metricNull, 0)
			}
			m := append(appendNumber(appendNumber(nil, metricAlias, int64(alias)), metricTimestamp, time.Now().UnixMilli()-age), flags...)
			m = protowire.AppendFixed32(protowire.AppendTag(m, metricFloat, protowire.Fixed32Type), math.Float32bits(dice.Float32()))
			data = protowire.AppendBytes(protowire.AppendTag(data, payloadMetric, protowire.BytesType), m)
		}
		if dice.IntN(8) > 0 {
			outcome += fmt.Sprintln(b.deliver(packet{topic: "spBv1.0/farm/NDATA/T1", payload: appendNumber(data, payloadSeq, seq+1)}))
		}
	}
	for _, e := range b.farm.Entries(1) {
		if e.IsParked() {
			continue
		}
		for kind, section := range e.Sections() {
			for r := range series.Readings(log.SectionBody(section)) {
				if r.Mode == series.Lost {
					r.Source = 0 // It is drawn anew for each gap.
				}
				outcome += fmt.Sprintln(e.Flags, e.Span, kind, r)
			}
		}
	}
	return outcome
}
