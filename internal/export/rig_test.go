package export

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

const sensors = `name,component,count,unit,hz,on change
bearing temp,gearbox,2,°C,10,
oil temp,gearbox,1,°C,10,
"voltage, phase",grid,3,V,100,
wind speed,weather,1,m/s,20,
door,nacelle,1,,10,yes
`

const (
	bearing = iota
	oil
	voltage
	wind
	door
)

const (
	hotRule   = "read bearing temp | only while door below 1 | group by turbine | rolling mean 10s | change over 1s | alert if above 5"
	alertTime = 1_800_000_000 * sample.Second
	oddNaN    = 0x7fa00001 // Signalling, so a conversion would change it.
)

var (
	held = sample.Span{From: alertTime - 80*sample.Second, To: alertTime + 40*sample.Second}
	// lost is the gap of a partial scene.
	lost = sample.Span{From: alertTime + 2*sample.Second, To: alertTime + 3*sample.Second}
)

// sent is what turbine 1 sends. Its voltage has a bad sample, a NaN, minus infinity and both zeros
// just after the alert. Its wind speed is a float64 with uneven times, from a wrong
// clock. Its door reports on change, and is open for 2 s.
func sent(cat *catalog.Catalog, kind sample.KindID) []sample.Run {
	r := snapshottest.Run(cat, assemble.Place{Farm: 1, Group: sample.Group{Turbine: 1, Kind: kind}}, held)
	r.Seq += 1 << 60 // Not a float64.
	switch kind {
	case voltage:
		at := r.RowsThrough(alertTime) * r.Sensors
		r.Quality = make([]byte, r.Count*r.Sensors)
		r.Quality[at] = byte(sample.Bad)
		le.PutUint32(r.Values[4*(at+1):], oddNaN)
		le.PutUint32(r.Values[4*(at+2):], math.Float32bits(float32(math.Inf(-1))))
		le.PutUint32(r.Values[4*(at+3):], 0)
		le.PutUint32(r.Values[4*(at+6):], 1<<31)
	case wind:
		even := r
		r.Wide, r.Offset, r.Values = true, -sample.Hour, nil
		for row := range r.Count {
			r.Times = le.AppendUint64(r.Times, uint64(even.Time(row)+sample.Time(row*row%11)*sample.Millisecond))
			r.Values = le.AppendUint64(r.Values, math.Float64bits(even.Value(row, 0)/7))
		}
	case door:
		var runs []sample.Run
		r = sample.Run{Kind: door, Sensors: 1, Count: 1, Incarnation: 1, Seq: 7, Values: make([]byte, 4)}
		for r.Start = held.From + sample.Second; r.Start <= held.To; r.Start, r.Offset = r.Start+sample.Second, r.Offset+sample.Second {
			r.Quality = []byte{byte(sample.Restated)}
			if value, ok := map[sample.Time]float32{alertTime + 5*sample.Second: 1, alertTime + 7*sample.Second: 0}[r.Start]; ok {
				r.Seq, r.Offset, r.Quality, r.Values = r.Seq+1, 0, nil, le.AppendUint32(nil, math.Float32bits(value))
			}
			runs = append(runs, r)
		}
		return runs
	}
	return []sample.Run{r}
}

// scene is an alert of hotRule that saves everything of turbine 1. The kinds that are
// given lack the span lost.
func scene(t testing.TB, lacking ...sample.KindID) *Job {
	return sceneSealed(t, func(*records.Seal) {}, lacking...)
}

// sceneSealed is scene, with a change to each seal.
func sceneSealed(t testing.TB, change func(*records.Seal), lacking ...sample.KindID) *Job {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 2))
	rule := snapshottest.Rule(t, cat, 1, hotRule+" | snapshot everything from this turbine")
	alert := &records.Alert{Farm: 1, Rule: 1, Version: 1, Key: plan.Key{Turbine: 1}, Severity: plan.Alert, Time: alertTime}
	scope := assemble.NewScope(alert, rule, cat)
	read := func(g sample.Group) (data []byte) {
		for _, r := range sent(cat, g.Kind) {
			data = r.Append(data)
		}
		return data
	}
	steps := stage.Recompute(&rule.Plan.Condition, cat, 1, alert.Key, scope.Window, 0, read, nil)
	alert.Value = stage.Tested(&rule.Plan.Condition, cat, 1, alert.Key, alertTime, 0, read, steps)[0].Value
	for _, streams := range steps {
		alert.Seals = append(alert.Seals, records.Seal{Through: scope.Window.To, Sum: stage.Sum(streams)})
		change(&alert.Seals[len(alert.Seals)-1])
	}
	pieces := map[sample.KindID][]records.Piece{}
	for _, g := range scope.Groups() {
		piece := snapshottest.Piece(g.Group, held, sent(cat, g.Kind)...)
		if slices.Contains(lacking, g.Kind) {
			piece.Gaps = []records.Gap{{Span: lost, Reason: records.CopiesLost, Detail: "=edge7 was down"}}
		}
		pieces[g.Kind] = []records.Piece{piece}
	}
	return jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) { return pieces[place.Kind], nil })
}

// jobOf fills in as much of the status as an export reads.
func jobOf(scope *assemble.Scope, source assemble.PieceFunc) *Job {
	pic, a := must.Get(assemble.Assemble(scope, source, nil)), scope.Alert
	status := &api.Picture{Headline: "A test", Provenance: api.Provenance{Rule: api.Rule{Text: scope.Rule.Text}}, Alert: api.Alert{
		ID: a.ID().String(), Farm: a.Farm, Key: publicID(assemble.StreamID{Key: a.Key}).Key, Rule: a.Rule,
		Severity: a.Severity.String(), Time: api.Time(a.Time), Value: api.Float(a.Value), State: api.Complete,
	}}
	for i, seal := range a.Seals {
		status.Provenance.Seals = append(status.Provenance.Seals, api.Seal{Step: i + 1, Through: api.Time(seal.Through), Sum: sealText(seal.Sum)})
	}
	for _, m := range pic.Missing {
		status.Alert.State = api.Partial
		status.Missing = append(status.Missing, api.Missing{Stream: publicID(m.StreamID), Count: m.Streams, Span: publicSpan(m.Span), Reason: string(m.Reason), Detail: m.Detail})
	}
	j := &Job{Status: api.Manifest{Format: 1, Picture: status}, Picture: pic, Cores: fair.Alone(2)}
	for _, s := range pic.Streams() {
		j.Streams = append(j.Streams, s.StreamID)
	}
	return j
}

// files is an export, unpacked.
type files fstest.MapFS

func unpack(t testing.TB, j *Job, o Options) files {
	var data bytes.Buffer
	j.Options = o
	must.Do(j.Write(t.Context(), &data))
	z, out := must.Get(zip.NewReader(bytes.NewReader(data.Bytes()), int64(data.Len()))), files{}
	for _, f := range z.File {
		out[f.Name] = &fstest.MapFile{Data: must.Get(fs.ReadFile(z, f.Name))}
	}
	return out
}

func (f files) open() *Export           { return must.Get(OpenFS(fstest.MapFS(f))) }
func (f files) text(name string) string { return string(f[name].Data) }
func (f files) put(name, text string)   { f[name] = &fstest.MapFile{Data: []byte(text)} }

func (f files) verify(t testing.TB) *Report { return must.Get(f.open().Verify(t.Context())) }

// forge edits the manifest, and gives it the checksums that the files have now.
func (f files) forge(edit func(*Manifest)) {
	m := &f.open().Manifest
	edit(m)
	m.Files = slices.DeleteFunc(m.Files, func(file File) bool { return f[file.Name] == nil })
	for i, file := range m.Files {
		sum := sha256.Sum256(f[file.Name].Data)
		m.Files[i] = File{file.Name, int64(len(f[file.Name].Data)), hex.EncodeToString(sum[:])}
	}
	f.put(manifestFile, string(must.Get(json.Marshal(m))))
}

// forgeSamples edits a stream's samples, and makes every count and checksum agree.
func (f files) forgeSamples(stream string, edit func([]point) []point) {
	e := f.open()
	for i := range e.Tables {
		s := must.Get(e.sheet(&e.Tables[i]))
		for j := range s.tracks {
			if t := &s.tracks[j]; t.ID.String() == stream {
				points := edit(t.points())
				t.runs, t.Samples = nil, len(points)
				for _, p := range points {
					t.add(p)
				}
				b := &bundle{}
				must.Do(writeParquet(b, s))
				f.put(s.exactFile(), string(b.entries[0].body))
			}
		}
	}
	f.forge(func(m *Manifest) { m.Tables = e.Tables })
}

func (t *track) points() (out []point) {
	for p := range t.all() {
		out = append(out, *p)
	}
	return out
}

func wantIn(t testing.TB, text string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			t.Errorf("want %q in:\n%.1500s", want, text)
		}
	}
}
