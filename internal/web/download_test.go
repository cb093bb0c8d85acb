package web_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const (
	firstSeq    = 1<<60 + 1 // Not a float64.
	clockOffset = -sample.Hour
	oddNaN      = 0x7fa00001 // Signalling, so a conversion to float64 would change it.
)

var held = sample.Span{From: webtest.Epoch - 50*sample.Second, To: webtest.Epoch + 50*sample.Second}

func decode[T any](text string) (v T) {
	must.Do(json.Unmarshal([]byte(text), &v))
	return v
}

// sentBits is what a sensor, counted from 1, sent in a row.
func sentBits(sensor, row int) uint32 {
	if sensor == 2 && row == 500 {
		return oddNaN
	}
	return math.Float32bits(float32(sensor) + float32(row*row%97)/64)
}

// sent returns a kind's samples over the span held.
func sent(kind *catalog.Kind) []byte {
	step := sample.Time(float64(sample.Second) / kind.Hz)
	r := sample.Run{
		Kind: kind.ID, Sensors: kind.Count, Count: int(held.Len() / step), Incarnation: 3, Seq: firstSeq,
		Start: held.From + step, Step: step, Offset: clockOffset,
	}
	for i := range r.Count * r.Sensors {
		r.Values = binary.LittleEndian.AppendUint32(r.Values, sentBits(1+i%r.Sensors, i/r.Sensors))
	}
	return r.Append(nil)
}

// fill gives every turbine the same samples. A test may spoil each piece.
func fill(backend *webtest.Backend, spoil func(*records.Piece) error) {
	var data [][]byte
	for _, kind := range backend.Config().Catalog.Kinds {
		data = append(data, codec.Encode(sent(&kind)))
	}
	backend.With(func(s *webtest.State) {
		s.Pieces = func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
			piece := records.Piece{Group: place.Group, Span: held, Data: data[place.Kind]}
			if spoil == nil {
				return []records.Piece{piece}, nil
			}
			err := spoil(&piece)
			return []records.Piece{piece}, err
		}
	})
}

// sealed adds a rule and one alert of it, whose steps have been sealed.
func sealed(t testing.TB, backend *webtest.Backend, site *webtest.Site, text string) *model.Alert {
	a := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true})), "s1", 1)[0]
	rule, cat := backend.RuleOf(&a.Alert)
	window := plan.Window(a.Time)
	read := func(g sample.Group) []byte { return sent(&cat.Kinds[g.Kind]) }
	for _, streams := range stage.Recompute(&rule.Plan.Condition, cat, a.Farm, a.Key, window, 0, read, nil) {
		a.Seals = append(a.Seals, records.Seal{Through: window.To, Sum: stage.Sum(streams)})
	}
	backend.Put(a)
	return &a
}

// download fetches both formats, and checks that they hold the same samples.
func download(t *testing.T, c *client.API, req client.SampleRequest) (api.Manifest, map[api.Stream][]api.Sample) {
	t.Helper()
	d := must.Get(c.Download(t.Context(), req))
	defer d.Close()
	fromBinary, fromLines := map[api.Stream][]api.Sample{}, map[api.Stream][]api.Sample{}
	keep := func(into map[api.Stream][]api.Sample, s api.Sample) {
		if math.IsNaN(float64(s.Value)) && math.IsNaN(float64(s.Bits.Float())) || s.Value == s.Bits.Float() {
			s.Value = 0 // NaN would not equal itself.
		} else {
			t.Errorf("%v has the bits %v", s.Value, s.Bits)
		}
		into[s.Stream] = append(into[s.Stream], s)
	}
	equal(t, "read", d.Each(func(s *api.Sample) error { keep(fromBinary, *s); return nil }), nil)

	body := must.Get(c.OpenSamples(t.Context(), req, "jsonl"))
	defer body.Close()
	lines := slices.Collect(strings.Lines(string(must.Get(io.ReadAll(body)))))
	equal(t, "first line", strings.HasPrefix(lines[0], `{"manifest":{"format":1,`), true)
	equal(t, "last line", lines[len(lines)-1], fmt.Sprintf("{\"end\":{\"samples\":%d}}\n", len(lines)-2))
	for _, line := range lines[1 : len(lines)-1] {
		keep(fromLines, decode[api.Sample](line))
	}
	equal(t, "both formats agree", reflect.DeepEqual(fromBinary, fromLines), true)
	return d.Manifest, fromBinary
}

func TestDownloadIsWhatWasSentWithItsCauses(t *testing.T) {
	backend, site := headquarters(t)
	fill(backend, nil)
	a := sealed(t, backend, site, "read gearbox bearing temp | rolling mean 10s | alert if above 95 | snapshot gearbox oil temp")
	manifest, streams := download(t, site.API, client.SampleRequest{Alert: a.ID().String(), Kinds: []string{"0", "gearbox oil temp"}})
	equal(t, "raw streams", len(streams), 7)
	_, derived := download(t, site.API, client.SampleRequest{Alert: a.ID().String(), Only: "derived"})
	equal(t, "derived streams", len(derived), 1)
	maps.Copy(streams, derived)
	equal(t, "missing", len(manifest.Picture.Missing), 0)
	equal(t, "headline", manifest.Picture.Headline, "Farm 1, turbine 1: gearbox bearing temp 1, rolling mean 10s, was 96.2 °C (limit 95)")
	equal(t, "clock", manifest.Picture.Clocks[0].Offset, int64(clockOffset))

	nans := 0
	for stream, samples := range streams {
		equal(t, stream.String()+" covers the window", len(samples) >= 600, true)
		for i, s := range samples {
			equal(t, "sequence", s.Seq, samples[0].Seq+uint64(i))
			if stream.Step == 0 {
				row := int(s.Seq - firstSeq)
				want := api.Sample{Stream: stream, Incarnation: 3, Seq: s.Seq, Offset: int64(clockOffset), Bits: api.Bits{Value: uint64(sentBits(stream.Sensor, row))}}
				want.Time = api.Time(held.From + sample.Time(row+1)*100*sample.Millisecond)
				if want.Source = int64(want.Time) - want.Offset; !reflect.DeepEqual(s, want) {
					t.Fatalf("got %+v, want %+v", s, want)
				}
				if s.Bits.Value == oddNaN {
					nans++
				}
				continue
			}
			cause, sum := s.Consumed[0], 0.0
			input := streams[cause.Stream]
			for _, c := range input[cause.First-input[0].Seq : cause.Last-input[0].Seq+1] {
				sum += float64(c.Bits.Float())
			}
			if mean := sum / float64(cause.Last-cause.First+1); math.Abs(mean-float64(s.Bits.Float())) > 1e-9 {
				t.Fatalf("sample %d is %v, but its causes give %v", s.Seq, s.Bits.Float(), mean)
			}
		}
	}
	equal(t, "odd NaNs", nans, 1)

	req := client.SampleRequest{Alert: a.ID().String(), Streams: []string{"farm1.turbine1.kind0.sensor2"}}
	manifest, one := download(t, site.API, req)
	only := api.Stream{Farm: 1, Key: api.Key{Turbine: 1, Sensor: 2}}
	equal(t, "one stream", manifest.Filtered && reflect.DeepEqual(one, map[api.Stream][]api.Sample{only: streams[only]}), true)
	req.Streams, req.Kinds = nil, []string{"Gearbox  oil temp", "gearbox oil tmep"}
	refused(t, errOf(site.Download(t.Context(), req)), api.CodeNotFound, `no kind "gearbox oil tmep"`)
}

func TestRestatedRowsComeOnce(t *testing.T) {
	backend, site := headquarters(t)
	var runs []byte
	for second := range 99 {
		r := sample.Run{Kind: 1, Sensors: 1, Count: 1, Seq: uint64(7 + second/50), Start: held.From + sample.Time(second+1)*sample.Second}
		r.Values = binary.LittleEndian.AppendUint32(nil, oddNaN+uint32(second/50))
		if r.Offset = sample.Time(second%50) * sample.Second; r.Offset != 0 {
			r.Quality = []byte{api.Restated}
		}
		runs = r.Append(runs)
	}
	fill(backend, func(p *records.Piece) error {
		if p.Group.Kind == 1 {
			p.Data = codec.Encode(runs)
		}
		return nil
	})
	a := sealed(t, backend, site, hot)
	_, streams := download(t, site.API, client.SampleRequest{Alert: a.ID().String(), Kinds: []string{"1"}})
	var got []string
	for _, s := range streams[api.Stream{Farm: 1, Key: api.Key{Turbine: 1, Kind: 1, Sensor: 1}}] {
		got = append(got, fmt.Sprintf("%d %x %d %gs", s.Seq, s.Bits.Value, s.Quality, (sample.Time(s.Time)-webtest.Epoch).Seconds()))
	}
	equal(t, "samples", strings.Join(got, ", "), "7 7fa00001 4 -49s, 8 7fa00002 0 1s")
}

func TestSnapshotIsItsMembersUnion(t *testing.T) {
	backend, site := headquarters(t)
	lost := sample.Span{From: webtest.Epoch, To: held.To}
	fill(backend, func(p *records.Piece) error {
		if p.Group.Turbine == 2 && p.Group.Kind == 0 {
			p.Gaps = []records.Gap{{Span: lost, Reason: records.CopiesLost, Detail: "e1 and e2 are down."}}
		}
		return nil
	})
	storm := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: hot + " | snapshot gearbox oil temp"})), "s1", 3)
	for i, state := range []records.State{records.Complete, records.Partial, ""} {
		storm[i].State = state
	}
	backend.Put(storm...)
	equal(t, "while one collects", must.Get(site.Snapshot(t.Context(), "s1")).State, api.Collecting)
	storm[2].State = records.Complete
	backend.Put(storm...)

	manifest, streams := download(t, site.API, client.SampleRequest{Snapshot: "s1", Kinds: []string{"0"}})
	whole := manifest.Snapshot
	equal(t, "state", whole.State, api.Partial)
	equal(t, "first member", whole.Members[0].ID, storm[0].ID().String())
	equal(t, "streams", [2]int{len(streams), whole.Progress.Streams - whole.Progress.Whole}, [2]int{18, 6})
	m := whole.Missing[0]
	equal(t, "missing", fmt.Sprint(len(whole.Missing), " ", m.Stream, " ", m.Count, " ", m.Reason, " ", m.Detail), "1 farm1.turbine2.kind0.sensor1 6 copies_lost e1 and e2 are down.")
	last := streams[m.Stream][len(streams[m.Stream])-1]
	equal(t, "samples end where the gap begins", last.Time, m.After)

	atFarm := must.Get(webtest.Serve(t, backend, web.Options{Farm: 1}).Snapshot(t.Context(), "s1"))
	equal(t, "the farm leaves a saved snapshot to headquarters", atFarm.AtHQ, true)

	must.Get(site.Review(t.Context(), "s1", api.ReviewRequest{Hold: new(true)}))
	review := must.Get(site.Review(t.Context(), "s1", api.ReviewRequest{Verdict: new("Real fault")}))
	equal(t, "review", fmt.Sprint(review.Verdict, " ", review.Hold), "real fault true")
}

func TestFarmThatNoLongerHoldsTheSamples(t *testing.T) {
	backend, hq := headquarters(t)
	fill(backend, func(*records.Piece) error { return model.ErrAtHQ })
	farm, id := webtest.Serve(t, backend, web.Options{Farm: 1}), sealed(t, backend, hq, hot).ID().String()
	p := must.Get(farm.Picture(t.Context(), id, 0))
	equal(t, "claims nothing about the samples", p.AtHQ && p.Missing == nil && p.Progress == nil, true)
	refused(t, errOf(farm.Download(t.Context(), client.SampleRequest{Alert: id})), api.CodeHQOnly, "headquarters has this snapshot")
}

func TestDownloadThatFailsHalfWayIsNotWhole(t *testing.T) {
	backend, site := headquarters(t)
	var reads int // Only kind 1 touches it, and that is read once to check it and once to send it.
	fill(backend, func(p *records.Piece) error {
		if p.Group.Kind == 1 {
			if reads++; reads%2 == 0 {
				return errors.New("disk failed")
			}
		}
		return nil
	})
	req := client.SampleRequest{Alert: sealed(t, backend, site, hot).ID().String()}
	for _, format := range []string{"jsonl", "binary"} {
		body := must.Get(site.OpenSamples(t.Context(), req, format))
		equal(t, format, errors.Is(errOf(io.ReadAll(body)), io.ErrUnexpectedEOF), true)
		body.Close()
	}
}

func FuzzReadDownload(f *testing.F) {
	frame := func(kind byte, payload string) string {
		return string(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload)))) + payload
	}
	run := sample.Run{Sensors: 2, Count: 1, Values: make([]byte, 8), Quality: []byte{0, 1}}
	f.Add([]byte(api.Magic + frame('M', "{}") + frame('R', string(run.Append(make([]byte, 8)))) +
		frame('D', `{"stream":"step1.farm1","seq":"1","bits":"00"}`+"\n") + frame('E', `{"samples":3}`)))
	f.Fuzz(func(t *testing.T, data []byte) {
		read := func(data []byte) error {
			d, err := client.ReadDownload(io.NopCloser(bytes.NewReader(data)))
			if err != nil {
				return err
			}
			return d.Each(func(*api.Sample) error { return nil })
		}
		if read(data) == nil && read(data[:len(api.Magic)+5]) == nil {
			t.Error("a download with no end was taken as whole")
		}
	})
}

// BenchmarkDownload fetches every raw stream of some turbines, and reports samples a second.
func BenchmarkDownload(b *testing.B) {
	for format, turbines := range map[string]int{"binary": 90, "jsonl": 9} {
		b.Run(format, func(b *testing.B) {
			backend, site := headquarters(b)
			fill(backend, nil)
			rule := must.Get(site.AddRule(b.Context(), api.RuleRequest{Text: hot + " | snapshot everything", Confirm: true}))
			backend.Put(webtest.Storm(rule, "s1", turbines)...)
			var size, perTurbine int64
			for _, kind := range backend.Config().Catalog.Kinds {
				perTurbine += int64(kind.Count) * int64(60*kind.Hz)
			}
			for b.Loop() {
				body := must.Get(site.OpenSamples(b.Context(), client.SampleRequest{Snapshot: "s1"}, format))
				size = must.Get(io.Copy(io.Discard, body))
				body.Close()
			}
			samples := float64(perTurbine) * float64(turbines)
			b.ReportMetric(samples, "samples")
			b.ReportMetric(float64(size)/samples, "B/sample")
			b.ReportMetric(samples*float64(b.N)/b.Elapsed().Seconds()/1e6, "Msamples/s")
		})
	}
}
