package mqtt

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
)

// template returns a metric whose value is one. It has a name, an alias or both.
func template(name string, alias int64, members ...[]byte) []byte {
	m := appendNumber(appendNumber(nil, metricTimestamp, nowMillis()), metricDatatype, typeTemplate)
	if name != "" {
		m = appendBytes(m, metricName, []byte(name))
	}
	if alias != 0 {
		m = appendNumber(m, metricAlias, alias)
	}
	if members == nil {
		return appendBytes(nil, payloadMetric, appendNumber(m, metricNull, 1))
	}
	return appendBytes(nil, payloadMetric, appendBytes(m, metricTemplate, slices.Concat(members...)))
}

func TestATemplatesMembersAreRead(t *testing.T) {
	onBench(t, func(b *bench) {
		cat := catalog.Reference(1, 2)
		cat.Version, cat.Kinds[power].Tags = cat.Version+1, []string{"Drive/Grid/W"}
		b.farm.SetCatalog(cat)
		drive := func(name string, member []byte) []byte { return template(name, 5, template("Grid", 0, member)) }
		birth := func(value float32) [][]byte {
			definition := template("DriveType", 0, appendMetric(nil, "W", 0, 0, -1), appendNumber(nil, templateIsDefinition, 1))
			return [][]byte{definition, drive("Drive", appendMetric(nil, "W", 5, 0, value))}
		}
		for i, send := range []func(){
			func() { b.node("NBIRTH", 0, birth(1)...) },
			func() { b.node("NDATA", 1, drive("Drive", wholeMetric("W", 0, 2))) },
			func() { b.node("NDATA", 2, drive("", wholeMetric("W", 0, 3))) },
			func() { b.node("NDATA", 3, drive("", appendMetric(nil, "", 5, 0, 4))) },
			func() { b.node("NDATA", 9, drive("", wholeMetric("W", 0, 5))) }, // It waits for the birth.
			func() { b.node("NBIRTH", 0, birth(6)...) },
			func() { b.node("NDATA", 1, template("", 5)) },
		} {
			time.Sleep(time.Second)
			if send(); b.refusals() > 0 {
				t.Fatalf("message %d: %+v", i, b.inputs.Counters.Refusals(1))
			}
		}
		points := b.farm.Points(1, power, 0)
		if checkValues(t, points[:len(points)-1], 1, 2, 3, 4, 5, 6); points[len(points)-1].Quality == 0 {
			t.Error("a null template leaves its member good")
		}
	})
}

func TestWhatHoldsValuesAndIsNotReadIsListedAsRefused(t *testing.T) {
	onBench(t, func(b *bench) {
		holder := func(name string, datatype int64, field byte) []byte {
			return appendBytes(nil, payloadMetric, append(appendNumber(appendBytes(nil, metricName, []byte(name)), metricDatatype, datatype), field<<3|2, 1, 0))
		}
		b.node("NBIRTH", 0, holder("Table", 16, metricDataSet), holder("Spectrum", 30, metricBytes), template("Drive", 0, holder("Log", 16, metricDataSet), wholeMetric("Spare", 0, 1)))
		var tags []string
		for _, r := range b.inputs.Counters.Refusals(1) {
			tags = append(tags, r.Tag)
		}
		if slices.Sort(tags); !slices.Equal(tags, []string{"Drive/Log", "Drive/Spare", "Spectrum", "Table"}) {
			t.Errorf("it lists %q", tags)
		}
	})
}
