package mqtt

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// tag imports a catalogue in which some kinds have a tag.
func (b *bench) tag(tag string, kinds ...sample.KindID) {
	cat := catalog.Reference(1, 2)
	cat.Version, cat.Kinds[stopCommand].OnChange = b.farm.Catalog().Version+1, true
	for _, kind := range kinds {
		cat.Kinds[kind].Tags = []string{tag}
	}
	b.farm.SetCatalog(cat)
}

// ageLogs drops all that has been parked.
func (b *bench) ageLogs() {
	time.Sleep(2 * time.Hour)
	b.farm.Drop(func(e *log.Entry) bool { return e.IsParked() })
}

// forgetRoster leaves the ledger as release 0.6.0 would have.
func (b *bench) forgetRoster() {
	w, err := b.inputs.NewWrite(protocol, b.who)
	must(b, err)
	w.Declare((&nodeID{Group: "farm", Node: "T1"}).rosterName(""), nil)
}

func TestAnAliasMeansItsNameInTheBirthAndThatWhatTheCatalogueSays(t *testing.T) {
	for _, was := range [][]sample.KindID{nil, {windSpeed}} {
		for i := range 4 {
			isAged, isOfLastRelease := i&1 != 0, i&2 != 0
			t.Run(fmt.Sprintf("at first of %v, aged %t, of the last release %t", was, isAged, isOfLastRelease), func(t *testing.T) {
				onBench(t, func(b *bench) {
					b.farm.Record.Store(&field.Gateway{Aliases: api.AliasesFixed})
					b.tag("Pwr", was...)
					b.node("NBIRTH", 0, appendMetric(nil, "Pwr", 1, nowMillis(), 1), appendMetric(nil, "heartbeat", 2, nowMillis(), 1))
					if b.tag("Pwr", power); isOfLastRelease {
						b.forgetRoster()
					}
					if b.die(b.session); isAged {
						b.ageLogs()
					}
					b.reconnect()
					for seq := range int64(3) {
						time.Sleep(time.Second)
						b.node("NDATA", seq+1, appendMetric(nil, "", 1, nowMillis(), float32(2+seq)), appendMetric(nil, "", 2, nowMillis(), 1))
					}
					checkValues(t, b.farm.Points(1, power, 0), 2, 3, 4)
					if n := len(b.farm.Points(1, windSpeed, 0)); n != len(was) || b.refusals() > 0 {
						t.Errorf("the wind speed has %d samples, and %d are refused", n, b.refusals())
					}
				})
			})
		}
	}
}

func TestFixedAliasesAreReadAtOnceThoughTheLogsHaveDroppedTheBirth(t *testing.T) {
	onBench(t, func(b *bench) {
		b.farm.Record.Store(&field.Gateway{Aliases: api.AliasesFixed})
		b.tag("Drive/W", power)
		b.node("NBIRTH", 0, template("Drive", 5, appendMetric(nil, "W", 7, 0, 1)))
		b.die(b.session)
		b.ageLogs()
		b.reconnect()
		b.node("NDATA", 1, template("", 5, appendMetric(nil, "", 7, 0, 2)))
		checkValues(t, b.farm.Points(1, power, 0), 1, 2)
	})
}

// Release 0.6.0 reads the summary alone, and leaves a roster as it was.
func TestARosterCountsOnlyIfItIsOfTheSummarysBirth(t *testing.T) {
	onBench(t, func(b *bench) {
		b.farm.Record.Store(&field.Gateway{IsInherited: true})
		w, err := b.inputs.NewWrite(protocol, b.who)
		must(t, err)
		name := (&nodeID{Group: "farm", Node: "T1"}).rosterName("")
		b.node("NBIRTH", 0, appendMetric(nil, "wind speed", 1, nowMillis(), 1))
		first := w.Declared(name)
		time.Sleep(time.Second)
		b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 1))
		w.Declare(name, first)
		b.die(b.session)
		b.ageLogs()
		b.reconnect()
		for seq := range int64(2) {
			b.node("NDATA", seq+1, appendMetric(nil, "", 1, nowMillis(), float32(2+seq)))
			time.Sleep(10 * time.Second)
		}
		checkValues(t, b.farm.Points(1, power, 0), 1, 2, 3)
	})
}
