package export

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestHonestExportsVerify(t *testing.T) {
	for _, lacking := range [][]sample.KindID{nil, {oil, voltage, wind}, {bearing}, {door}} {
		j := scene(t, lacking...)
		for _, format := range Formats() {
			r, seals := unpack(t, j, Options{Format: format}).verify(t), 2
			if len(lacking) == 1 { // The rule reads it.
				seals = 0
			}
			if len(r.Problems) > 0 || r.Recomputed < 700 || r.Seals != seals || len(r.Notes) != 2-seals || (r.State == api.Complete) != (lacking == nil) {
				t.Errorf("%s, lacking %v:\n%s", format, lacking, r)
			}
		}
	}
}

func TestARevisionWhoseSealsAreToBeMadeAgainVerifies(t *testing.T) {
	for reason, change := range map[records.Reason]func(*records.Seal){
		assemble.MarkerMissing: func(s *records.Seal) { s.Outdated, s.Sum = true, s.Sum+1 },
		records.EdgesAway:      func(s *records.Seal) { s.Open, s.Sum = true, s.Sum+1 },
	} {
		j := sceneSealed(t, change)
		r := unpack(t, j, Options{Format: Parquet}).verify(t)
		if j.Status.Picture.Missing[0].Reason != string(reason) || len(r.Problems) > 0 || r.Seals != 0 || r.State != api.Partial {
			t.Errorf("%s:\n%s", reason, r)
		}
	}
}

// The rest of its window is listed as marker_not_arrived too.
func TestASealOfHalfAWindowIsStillCompared(t *testing.T) {
	j := sceneSealed(t, func(s *records.Seal) { s.Through = alertTime })
	picture := j.Status.Picture
	picture.Missing = slices.DeleteFunc(picture.Missing, func(m api.Missing) bool { return m.Reason != string(assemble.MarkerMissing) })
	if r := unpack(t, j, Options{Format: Parquet}).verify(t); !strings.Contains(r.String(), "does not match the checksum") {
		t.Errorf("it gives:\n%s", r)
	}
}

// Wherever a report-on-change sensor stops being restated, headquarters and Verify agree.
func TestAForgottenValueIsADeclaredGap(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 2))
	rule := snapshottest.Rule(t, cat, 1, "read oil temp | alert if above 5 | snapshot only door")
	scope := assemble.NewScope(&records.Alert{Farm: 1, Rule: 1, Version: 1, Key: plan.Key{Turbine: 1, Kind: oil}, Severity: plan.Alert, Time: alertTime}, rule, cat)
	for _, from := range []sample.Time{-50, -36, -5, 23, 24} {
		for _, to := range []sample.Time{from + 5, from + 12, 99} {
			unknown := sample.Span{From: alertTime + from*sample.Second, To: alertTime + to*sample.Second}
			j := jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
				runs := slices.DeleteFunc(sent(cat, place.Kind), func(r sample.Run) bool { return r.Kind == door && unknown.Has(r.Start) })
				return []records.Piece{snapshottest.Piece(place.Group, held, runs...)}, nil
			})
			r := unpack(t, j, Options{Format: Parquet}).verify(t)
			if len(r.Problems) > 0 || to == 99 && (r.State == api.Complete) != (from == 24) {
				t.Errorf("unknown from %d s to %d s:\n%s", from, to, r)
			}
		}
	}
}

func TestAnExportWithoutItsCausesSaysSo(t *testing.T) {
	j := scene(t)
	j.Streams, j.Status.Filtered = slices.DeleteFunc(j.Streams, func(id assemble.StreamID) bool { return id.Key.Sensor == 2 }), true
	wantIn(t, unpack(t, j, Options{Format: CSV}).verify(t).String(), "NOT recomputed", "Verified.", "Only some of its streams")
}

func TestVerifyCatchesTampering(t *testing.T) {
	const cause, related, derived = "farm1.turbine1.kind0.sensor2", "farm1.turbine1.kind1.sensor1", "step2.farm1.turbine1"
	const sheet, exact = "csv/farm1-turbine1-10Hz.csv", "parquet/farm1-turbine1-20Hz.parquet"
	editCell := func(f files) { f.put(sheet, strings.Replace(f.text(sheet), ",0,6", ",0,5", 1)) }
	samples := func(stream string, edit func([]point) []point) func(files) {
		return func(f files) { f.forgeSamples(stream, edit) }
	}
	manifest := func(edit func(*Manifest)) func(files) { return func(f files) { f.forge(edit) } }
	dropOne := func(p []point) []point { return slices.Delete(p, 300, 301) }
	nudge := func(p []point) []point { p[300].Value = float64(float32(p[300].Value + 1)); return p }

	whole, partial := unpack(t, scene(t), Options{Format: Parquet}), unpack(t, scene(t, oil), Options{Format: CSV})
	for name, c := range map[string]struct {
		from   files
		tamper func(files)
		want   string
	}{
		"an edited cell":      {partial, editCell, sheet + " has changed"},
		"a deleted file":      {whole, func(f files) { delete(f, exact) }, exact + " is missing"},
		"a file cut short":    {whole, func(f files) { f.put(exact, f.text(exact)[:100]) }, exact + " has changed"},
		"an added data file":  {whole, func(f files) { f.put("parquet/more.parquet", f.text(exact)) }, "more.parquet is not in the manifest"},
		"one in a subfolder":  {whole, func(f files) { f.put("parquet/more/a.PQ", f.text(exact)) }, "a.PQ is not in the manifest"},
		"a hidden gap's list": {partial, func(f files) { delete(f, missingFile) }, "missing.csv is missing"},

		// From here on, the checksums are forged to match.
		"a forged cell":     {partial, func(f files) { editCell(f); f.forge(func(*Manifest) {}) }, "does not agree with the exact samples"},
		"a forged Parquet":  {whole, func(f files) { f.put(exact, f.text(exact)[50:]); f.forge(func(*Manifest) {}) }, exact + ":"},
		"a dropped sample":  {whole, samples(related, dropOne), "jumps from sample"},
		"a dropped first":   {whole, samples(related, func(p []point) []point { return p[1:] }), "has no samples for 100ms"},
		"a dropped last":    {whole, samples(related, func(p []point) []point { return p[:len(p)-1] }), "has no samples for 100ms"},
		"an emptied stream": {whole, samples(related, func([]point) []point { return nil }), "has no samples for 1m"},
		"swapped samples":   {whole, samples(related, func(p []point) []point { p[5], p[6] = p[6], p[5]; return p }), "not later than"},
		"a changed cause":   {whole, samples(cause, nudge), "but its causes give"},
		"and its seal":      {whole, samples(cause, nudge), "does not match the checksum that the farm made"},
		"a derived last bit": {whole, samples(derived, func(p []point) []point {
			p[300].Value = math.Float64frombits(math.Float64bits(p[300].Value) ^ 1)
			return p
		}), "but its causes give"},
		"a dropped derived": {whole, samples(derived, dropOne), "has no sample at"},
		"an added derived":  {whole, samples(derived, func(p []point) []point { extra := p[5]; extra.Time++; return slices.Insert(p, 6, extra) }), "its causes do not give"},
		"a wrong count":     {whole, manifest(func(m *Manifest) { m.Tables[2].Streams[0].Samples-- }), "does not have the"},
		"a dropped table":   {whole, manifest(func(m *Manifest) { m.Tables = m.Tables[:len(m.Tables)-1] }), "belongs to the snapshot"},
		"a dropped step":    {whole, manifest(func(m *Manifest) { m.Tables = m.Tables[1:] }), "step1.farm1.turbine1 belongs to the snapshot"},
		"a changed unit":    {whole, manifest(func(m *Manifest) { m.Tables[2].Streams[0].Unit = "°F" }), "name, unit or span"},
		"a moved alert":     {whole, manifest(func(m *Manifest) { m.Picture.Alert.Time++ }), "time is not that of"},
		"dropped seals":     {whole, manifest(func(m *Manifest) { m.Picture.Provenance.Seals = nil }), "did not seal"},
		"a broken plan":     {whole, manifest(func(m *Manifest) { m.Plan = m.Plan[:9] }), "plan can't be read"},
		"called complete":   {partial, manifest(func(m *Manifest) { m.State = api.Complete }), "says complete, but what it lists is partial"},
		"a hidden gap": {partial, manifest(func(m *Manifest) {
			m.State, m.Picture.Alert.State, m.Picture.Missing = api.Complete, api.Complete, nil
		}), "and no gap is declared"},
		"a shrunken gap": {partial, manifest(func(m *Manifest) { m.Picture.Missing[0].Through -= api.Time(sample.Second / 2) }), "and no gap is declared"},
	} {
		t.Run(name, func(t *testing.T) {
			f := maps.Clone(c.from)
			c.tamper(f)
			wantIn(t, f.verify(t).String(), c.want, "FAILED")
		})
	}
	whole.forge(func(m *Manifest) {
		m.Picture.Provenance.Rule.Text = strings.Replace(m.Picture.Provenance.Rule.Text, "above 5", "above 9", 1)
	})
	wantIn(t, whole.verify(t).String(), "text was edited")
}

func TestOpen(t *testing.T) {
	j, dir := scene(t), t.TempDir()
	f := unpack(t, j, Options{Format: CSV})
	f.put("my notes.txt", "")
	must.Do(os.CopyFS(filepath.Join(dir, "outer", "inner"), fstest.MapFS(f)))
	var data bytes.Buffer
	must.Do(j.Write(t.Context(), &data))
	for name, content := range map[string][]byte{"whole.zip": data.Bytes(), "cut.zip": data.Bytes()[:data.Len()-99], "text.csv": []byte("time,a\n")} {
		must.Do(os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	for _, name := range []string{"whole.zip", "outer", "outer/inner", "outer/inner/manifest.json"} {
		e := must.Get(Open(filepath.Join(dir, name)))
		wantIn(t, must.Get(e.Verify(t.Context())).String(), "Verified. The snapshot is complete.")
		must.Do(e.Close())
	}
	if _, err := Open(filepath.Join(dir, "cut.zip")); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("half a zip gave %v", err)
	}
	if _, err := Open(filepath.Join(dir, "text.csv")); !errors.Is(err, ErrNotExport) {
		t.Errorf("a CSV file gave %v", err)
	}
	f.put(manifestFile, `{"windsnap_export": 4, "tables": 7}`)
	if _, err := OpenFS(fstest.MapFS(f)); err == nil || !strings.Contains(err.Error(), "later windsnap") {
		t.Errorf("a later version gave %v", err)
	}
}

// FuzzVerify replaces part of the manifest. Whatever it then says, nothing may panic.
func FuzzVerify(f *testing.F) {
	j := scene(f, oil)
	j.Streams, j.Status.Filtered = slices.DeleteFunc(j.Streams, func(id assemble.StreamID) bool { return id.Key.Kind == voltage }), true
	honest := unpack(f, j, Options{Format: COMTRADE})
	honest.forge(func(*Manifest) {})
	text := honest.text(manifestFile)
	for _, field := range []string{`"count":`, `"hz":`, `"samples":`, `kind`, `sensor`, `step`, `"turbine":`, `"plan":"AaRk`, `"after":"2`} {
		f.Add(uint(strings.Index(text, field)+len(field)), "9")
	}
	f.Fuzz(func(t *testing.T, at uint, with string) {
		changed, start := maps.Clone(honest), int(at%uint(len(text)))
		changed.put(manifestFile, text[:start]+with+text[min(len(text), start+len(with)):])
		if e, err := OpenFS(fstest.MapFS(changed)); err == nil {
			if r := must.Get(e.Verify(t.Context())); len(r.Problems) == 0 && r.Samples == 0 && len(e.Tables) > 0 {
				t.Errorf("verified with no samples:\n%s", r)
			}
		}
	})
}

func TestATwinsExportVerifies(t *testing.T) {
	j := scene(t)
	j.Picture.Alert.Twin = true
	j.Status.Picture.Alert.ID = j.Picture.Alert.ID().String()
	if r := unpack(t, j, Options{Format: CSV}).verify(t); len(r.Problems) > 0 {
		t.Error(r)
	}
}

func TestAWithdrawnAlertsExportSaysSo(t *testing.T) {
	j := scene(t)
	j.Status.Picture.Alert.Standing = api.Withdrawn
	f := unpack(t, j, Options{Format: CSV})
	wantIn(t, f.text("README.txt"), "WITHDRAWN")
	wantIn(t, f.verify(t).String(), "WITHDRAWN")
}
