package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// intMember has a value of 32 bits, and a type unless that is zero.
func intMember(name string, datatype int64, value int32) []byte {
	m := appendNumber(appendBytes(nil, metricName, []byte(name)), metricInt, int64(uint32(value)))
	if datatype != 0 {
		m = appendNumber(m, metricDatatype, datatype)
	}
	return appendBytes(nil, payloadMetric, m)
}

func TestATemplatesMemberHasTheTypeOfItsDefinition(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		b.tag("Drive/W", power)
		send := func(typ, device string, metric []byte) {
			b.deliver(s.message(typ, device, metric))
			time.Sleep(time.Second)
		}
		drive := func(name string, value int32) []byte {
			return template(name, 5, intMember("W", 0, value), appendBytes(nil, templateRef, []byte("DriveType")))
		}
		beBorn := func(value int32) {
			s.seq = 0
			send("NBIRTH", "", template("DriveType", 0, intMember("W", typeInt16, 0), appendNumber(nil, templateIsDefinition, 1)))
			send("DBIRTH", "/T1", drive("Drive", value))
		}
		beBorn(-1)
		send("DDATA", "/T1", drive("", -2))
		b.comeBack(0)
		send("DDATA", "/T1", drive("", -3)) // It waits for the birth.
		beBorn(-4)
		b.farm.Record.Store(&field.Gateway{Aliases: api.AliasesFixed})
		b.comeBack(0)
		send("DDATA", "/T1", drive("", 1<<16-5))
		send("DBIRTH", "/T1", drive("Drive", -6)) // This edge has had no NBIRTH.
		checkValues(t, b.farm.Points(1, power, 0), -1, -2, -3, -4, -5, -6)
	})
}

// So it is after an upgrade from release 0.6.0.
func TestAMembersUsualValueIsReadThoughItsDefinitionIsNotKnown(t *testing.T) {
	onBench(t, func(b *bench) {
		b.tag("Drive/W", power)
		b.node("NBIRTH", 0, template("Drive", 5, intMember("W", 0, 130)))
		checkValues(t, b.farm.Points(1, power, 0), 130)
	})
}

func TestAWholeNumberWithNoTypeIsRefusedIfItMayBeNegative(t *testing.T) {
	for value, isRefused := range map[int32]bool{3: false, 300: false, -3: true, 1<<16 - 3: true, 1<<8 - 3: true} {
		onBench(t, func(b *bench) {
			if refused := b.node("NBIRTH", 0, intMember("power", 0, value)); (refused > 0) != isRefused || len(b.farm.Points(1, power, 0)) != 1-refused {
				t.Errorf("of %d, %d are refused", value, refused)
			}
		})
	}
}
