package influx

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func BenchmarkDecode(b *testing.B) {
	for _, c := range []struct {
		name, line string // Of a name, a value, that as a float64, and a time.
		byTime     bool
	}{
		{"by-sensor", "scada,turbine=1 %[1]s=%[2]v %[4]d\n", false},
		{"by-time", "scada,turbine=1 %[1]s=%[2]v %[4]d\n", true},
		{"telegraf-modbus", "modbus,host=gw1,name=nacelle,slave_id=1,turbine=1,type=holding_register %[1]s=%.2[2]f %[4]d\n", true},
		{"telegraf-opcua", `opcua,host=gw1,id=ns\=2;s\=%[1]s,turbine=1 %[1]s=%[3]v,Quality="The operation succeeded. StatusGood (0x0)" %[4]d` + "\n", true},
	} {
		farm := newFarm(b)
		farm.Discard = true
		farm.EachSize(b, c.name, c.byTime, func(b *testing.B, message []ingesttest.Said) {
			room := new(point)
			var body []byte
			for _, s := range message {
				body = fmt.Appendf(body, c.line, s.Name, s.Value, float64(s.Value), int64(s.Time))
			}
			ingesttest.DecodeCost(b, farm.Field(), message, func(w *field.Write) { newLines(body, 1, room).decode(w) })
		})
	}
}
