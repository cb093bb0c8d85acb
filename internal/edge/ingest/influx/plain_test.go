package influx

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

var plainLines = []string{
	"m,turbine=1 power=-1.5 1799150400000000000\nm,turbine=1 power=2,a=3i,b=4u,c=t,d=FALSE,e=1e3,f=61.22999954223633\r\n",
	`opcua,id=ns\=2;s\=WTUR.W,turbine=T\ 1 a\ b=1,Quality="The operation succeeded. StatusGood (0x0)" 1799150400` + "\n",
	"modbus,name=x,slave_id=1,quality=bad é=1 1\nmodbus,name=x,slave_id=1,quality=bad value=\"a, b\" 2\r\nm quality=64 3\n",
}

func (p *point) String() string {
	return fmt.Sprintf("%q %q %q %q %+v %v", p.measurement, p.turbine, p.node, p.names, p.reading, p.values)
}

func (v value) String() string { return fmt.Sprint(v.nameEnd, v.number, v.text, v.err) }

func FuzzAPlainLineIsReadAsTheLibraryReadsIt(f *testing.F) {
	isPlain := map[string]bool{}
	for _, lines := range plainLines {
		f.Add([]byte(lines), false)
		isPlain[lines] = true
	}
	for _, odd := range []string{"#m a=1", "m \xa9=1", "m a=\"\xa9\"", "\u00a0#m a=1", `m\ n a=1`, `m a\\=1`, `m a="\""`, "m a=1 -5", "m a=1.", "m a=-inf", "m a=1  2", "m a=1 9223372036854775808", "m,a= b=1", "m a=1 9999999999999"} {
		f.Add([]byte(odd+"\n"), true)
	}
	inputs := newFarm(f).Field()
	f.Fuzz(func(t *testing.T, body []byte, inMillis bool) {
		unit := map[bool]sample.Time{false: 1, true: sample.Millisecond}[inMillis]
		var plain, general point
		w, _ := inputs.NewWrite(protocol, ingesttest.Gateway)
		plain.setQuality(w, []byte("192")) // Else the first to read it would change what 0 means to the second.
		for l := (lines{rest: body, unit: unit, point: &general}); len(l.rest) > 0; {
			text, place := l.rest, l.place
			length := plain.readPlain(w, text, unit)
			l.decodeLine(w)
			general.reading.Value = 0
			if length == 0 && !inMillis && isPlain[string(body)] {
				t.Fatalf("%q is left to the library", text)
			}
			if length > 0 && (length != len(text)-len(l.rest) || l.place != place+1 || plain.String() != general.String() || general.read(w, decoderAt(text[:length]), unit) != nil) {
				t.Fatalf("%q gives\n%v, and not\n%v", text[:length], &plain, &general)
			}
		}
	})
}
