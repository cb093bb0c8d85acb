package api

import (
	"encoding/json"
	"math"
	"testing"
)

func TestSampleJSONIsWhatEncodingJSONWrites(t *testing.T) {
	raw := Stream{Farm: 3, Key: Key{Turbine: 41, Sensor: 2}}
	for _, s := range []Sample{
		{Stream: raw, Seq: math.MaxUint64, Time: 1_800_000_000_000_000_001, Offset: -1, Value: Float(math.NaN()), Bits: Bits{Value: 0x7fa00001}},
		{Stream: Stream{Step: 1, Farm: 3}, Value: Float(math.Copysign(0, -1)), Bits: Bits{1 << 63, true}, Consumed: []Range{{raw, 1, 2, 3}, {raw, 4, 5, 6}}},
	} {
		want, err := json.Marshal(s)
		got := s.AppendJSON(nil)
		if err != nil || string(got) != string(want) {
			t.Errorf("got  %s\nwant %s (%v)", got, want, err)
		}
		var back Sample
		if err := json.Unmarshal(got, &back); err != nil || string(back.AppendJSON(nil)) != string(got) {
			t.Errorf("%s came back as %+v (%v)", got, back, err)
		}
	}
}

func FuzzStream(f *testing.F) {
	for _, name := range []string{"farm3.turbine41.kind0.sensor2", "step1.farm3.feeder2", "farm1.farm2", "farm01"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		var s Stream
		if s.UnmarshalText([]byte(name)) == nil && s.String() != name {
			t.Errorf("%q was read as %s", name, s)
		}
	})
}

func TestTimeBeyondInt64IsRefused(t *testing.T) {
	var at Time
	if err := at.UnmarshalText([]byte("9999-01-01T00:00:00Z")); err == nil {
		t.Errorf("read as %s", at)
	}
}

func TestWords(t *testing.T) {
	for got, want := range map[string]string{
		Count(1, "turbine"):                      "1 turbine",
		Count(1260, "turbine"):                   "1,260 turbines",
		Count(-107000000, ""):                    "-107,000,000",
		Numbered("turbine", []int{1, 2, 3, 7}):   "turbines 1-3, 7",
		Float(float32(96.2)).String():            "96.2",
		Time(1_800_000_000_000_000_100).String(): "2027-01-15T08:00:00.000000100Z",
		Time(-1).String():                        "1969-12-31T23:59:59.999999999Z",
		Float(123456789).String():                "123456789",
		Float(2500000).String():                  "2500000",
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
