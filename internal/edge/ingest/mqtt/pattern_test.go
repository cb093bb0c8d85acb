package mqtt

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func (r *record) describe() string {
	text := fmt.Sprintf("%+v %q %q %q %v %v", r.Reading, r.turbine, r.name, r.node, r.tags, r.listed)
	for _, v := range r.values {
		text += fmt.Sprintf(" %q=%q,%d", v.name, v.text, v.kind)
	}
	return text
}

// The second object is the first with some bytes replaced, so that it often fits the pattern, or nearly.
func FuzzAnObjectLikeTheLastIsReadAsAnyOther(f *testing.F) {
	for _, seed := range []string{
		`{"fields":{"power":1.5,"Quality":"good"},"name":"opcua","tags":{"id":"ns=2;s=W","turbine":"1"},"timestamp":1799150400000}`,
		`{ "time" : "2027-01-05T12:00:00.25Z", "a": -1, "value": 2, "b": true, "ts": 5 }`,
		`{"id":"Farm.T1.power","v":61.5,"q":true,"t":1799150400000}`,
	} {
		for at := range seed {
			f.Add(seed, uint8(at), uint8(1), "7")
			f.Add(seed, uint8(at), uint8(1), "time")
		}
	}
	inputs := ingesttest.NewLog(f, catalog.Reference(1, 3)).Field()
	f.Fuzz(func(t *testing.T, first string, at, length uint8, with string) {
		from := min(int(at), len(first))
		start, second := scanner(first), scanner(first[:from]+with+first[min(from+int(length), len(first)):])
		if start.peek() != '{' || second.peek() != '{' {
			return
		}
		w, _ := inputs.NewWrite(protocol, ingesttest.Gateway)
		compareRecords(t, w, start, second)
		compareItems(t, w, start, second)
	})
}

func compareRecords(t *testing.T, w *field.Write, first, second scanner) {
	var last lastRecord
	r := record{Reading: field.Reading{Time: field.NoTime}}
	rest, other, want := first, second, r
	if r.read(&rest, w) != nil {
		return
	}
	if last.learn(&r, first, rest); !last.readAlike(&second, w) {
		return
	}
	if err := want.read(&other, w); err != nil || len(other) != len(second) || want.describe() != last.describe() {
		t.Fatalf("it gives\n%s, and not\n%s: %v", last.describe(), want.describe(), err)
	}
}

func compareItems(t *testing.T, w *field.Write, first, second scanner) {
	var last lastItem
	var want item
	rest, other, m := first, second, jsonMessage{write: w}
	if m.readItem(&last.item, &rest) != nil {
		return
	}
	if last.learn(first, rest); !last.readAlike(&second, w) {
		return
	}
	if err := m.readItem(&want, &other); err != nil || len(other) != len(second) || !reflect.DeepEqual(want, last.item) {
		t.Fatalf("it gives\n%+v, and not\n%+v: %v", last.item, want, err)
	}
}

func FuzzABriefMetricIsReadAsAnyOther(f *testing.F) {
	const millis = "\x18\x80\xa4\xb1\xad\xae\x34"
	for _, seed := range []string{
		"\x10\x01" + millis + "\x65abcd", "\x10\x81\x01" + millis + "\x20\x0a\x69abcdefgh",
		"\x10\x01" + millis + "\x65abcd\x28\x01", "\x10\x01" + millis + "\x20\x0a\x28\x01\x69abcdefgh",
	} {
		if !new(metric).parseBrief([]byte(seed)) {
			f.Errorf("%x is not brief", seed)
		}
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want metric
		if got.parseBrief(data) && (want.parseAny(data, new(lastProperties)) != nil || !reflect.DeepEqual(got, want)) {
			t.Fatalf("%x gives %+v, and not %+v", data, got, want)
		}
	})
}
