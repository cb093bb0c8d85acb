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

// The second line is the first with some bytes replaced, so that it often fits the pattern, or nearly.
func FuzzALineLikeTheLastIsReadAsTheLibraryReadsIt(f *testing.F) {
	for _, seed := range []string{plainLines[1], "m,turbine=1,quality=bad Quality=\"good\",p=-1.5 1799150400000000000\r\n"} {
		for at := range seed {
			for _, with := range []string{"7", "i", "value"} {
				f.Add(seed, uint8(at), uint8(1), with)
			}
		}
	}
	inputs := newFarm(f).Field()
	f.Fuzz(func(t *testing.T, first string, at, cut uint8, with string) {
		var plain, general point
		var last pattern
		w, _ := inputs.NewWrite(protocol, ingesttest.Gateway)
		plain.setQuality(w, []byte("192"))
		if plain.readPlain(w, []byte(first), 1) == 0 || !plain.patternOf([]byte(first), &last) {
			return
		}
		from := min(int(at), len(first))
		second := []byte(first[:from] + with + first[min(from+int(cut), len(first)):])
		length := last.read(second, 1, new([]byte))
		if length == 0 {
			return
		}
		l := lines{rest: second, unit: 1, point: &general}
		l.decodeLine(w)
		plain.node, plain.names, plain.reading = general.node, last.key, last.reading
		plain.values[0], plain.reading.Value = value{nameEnd: len(last.key), number: last.reading.Value}, general.reading.Value
		if length != len(second)-len(l.rest) || plain.String() != general.String() || general.read(w, decoderAt(second[:length]), 1) != nil {
			t.Fatalf("%q gives\n%v, and not\n%v", second, &plain, &general)
		}
	})
}
