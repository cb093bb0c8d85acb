package export

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func signedZip(t *testing.T, key *trust.ExportKey) []byte {
	j := scene(t)
	j.Format, j.Key = Parquet, key
	var out bytes.Buffer
	must.Do(j.Write(t.Context(), &out))
	return out.Bytes()
}

// problemsOf is empty if an export passes.
func problemsOf(t *testing.T, f *folder, err error, authority *x509.Certificate) string {
	var r *Report
	if err == nil {
		r, err = f.verify(t.Context(), authority)
	}
	if err != nil {
		return err.Error()
	}
	return strings.Join(r.Problems, "\n")
}

func zipProblems(t *testing.T, data []byte, authority *x509.Certificate) string {
	f, err := openZip(bytes.NewReader(data), int64(len(data)))
	return problemsOf(t, f, err, authority)
}

func (f files) problems(t *testing.T, authority *x509.Certificate) string {
	opened, err := openFolder(fstest.MapFS(f))
	return problemsOf(t, opened, err, authority)
}

func unzip(data []byte) files {
	f, z := files{}, must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))
	for _, file := range z.File {
		var text bytes.Buffer
		must.Get(text.ReadFrom(must.Get(file.Open())))
		f.put(file.Name, text.String())
	}
	return f
}

func TestASignedExportSaysWhoseItIsOnlyGivenTheCertificate(t *testing.T) {
	fleet := must.Get(trust.NewAuthority())
	data := signedZip(t, must.Get(fleet.NewExportKey("hq2")))
	f := must.Get(openZip(bytes.NewReader(data), int64(len(data))))
	wantIn(t, must.Get(f.verify(t.Context(), fleet.Certificate())).String(), "signed by headquarters (hq2)", trust.Fingerprint(fleet.Certificate()), "Verified.")
	if text := must.Get(f.verify(t.Context(), nil)).String(); strings.Contains(text, "hq2") || strings.Contains(text, signatureFile) {
		t.Errorf("with no certificate:\n%s", text)
	} else {
		wantIn(t, text, "proves no origin", "Verified.")
	}
	if found := unzip(data).problems(t, fleet.Certificate()); found != "" {
		t.Errorf("unpacked: %s", found)
	}
}

func TestAChangedValueWithNewChecksumsFailsItsSignature(t *testing.T) {
	fleet := must.Get(trust.NewAuthority())
	f := unzip(signedZip(t, must.Get(fleet.NewExportKey("hq1"))))
	signature := f[signatureFile]
	delete(f, signatureFile)
	tables := f.open().Tables
	related := tables[slices.IndexFunc(tables, func(table Table) bool { return table.Streams[0].ID.Step == 0 && table.Streams[0].ID.Kind > 0 })]
	f.forgeSamples(related.Streams[0].ID.String(), func(points []point) []point {
		points[0].Value = 4*points[0].Value + 1
		return points
	})
	if found := f.problems(t, nil); found != "" {
		t.Fatalf("checksums alone have caught it, so this shows nothing: %s", found)
	}
	wantIn(t, f.problems(t, fleet.Certificate()), "it is not signed")
	f[signatureFile] = signature
	wantIn(t, f.problems(t, fleet.Certificate()), "manifest.json is not the one that was signed")
}

func TestOnlyHeadquartersKeyForSigningCounts(t *testing.T) {
	fleet := must.Get(trust.NewAuthority())
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	keyOf := func(id trust.Identity) *trust.ExportKey {
		return &trust.ExportKey{Key: private, Certificate: []byte(trust.PublicCertificate(must.Get(fleet.Sign(id, public, time.Hour))))}
	}
	for want, key := range map[string]*trust.ExportKey{
		"that of edge e1 of farm 1":    keyOf(trust.Identity{Role: trust.Edge, Farm: 1, Name: "e1"}),
		"that of gateway g1 of farm 1": keyOf(trust.Identity{Role: trust.Gateway, Farm: 1, Name: "g1"}),
		"that of hq hq1":               keyOf(trust.Identity{Role: trust.HQ, Name: "hq1"}),
		"not of the fleet":             must.Get(must.Get(trust.NewAuthority()).NewExportKey("hq1")),
		"not the one that was signed":  {Key: private, Certificate: must.Get(fleet.NewExportKey("hq1")).Certificate},
		"it is not signed":             nil,
	} {
		wantIn(t, zipProblems(t, signedZip(t, key), fleet.Certificate()), want)
	}
	if _, err := fleet.Sign(trust.Identity{Role: "exports", Name: "e1", Farm: 1}, public, time.Hour); err == nil {
		t.Error("a machine can be given the signer's identity")
	}
	machine := must.Get(fleet.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "e1"}))
	if _, err := machine.Verify([][]byte{must.Get(trust.ParseCertificate(must.Get(fleet.NewExportKey("hq1")).Certificate)).Raw}); err == nil {
		t.Error("the key for signing passes as a machine's")
	}
}

func TestEveryDrawnChangeFails(t *testing.T) {
	if testing.Short() {
		t.Skip("it verifies hundreds of exports")
	}
	fleet, seed := must.Get(trust.NewAuthority()), mathrand.Uint64()
	data, draw := signedZip(t, must.Get(fleet.NewExportKey("hq1"))), mathrand.New(mathrand.NewPCG(seed, 0))
	change := func(old []byte, at int) []byte {
		out := slices.Clone(old)
		switch draw.IntN(3) {
		case 0:
			return slices.Insert(out, at+draw.IntN(2), byte(draw.Uint32()))
		case 1:
			return slices.Delete(out, at, at+1)
		}
		out[at] ^= 1 << draw.IntN(8)
		return out
	}
	for i := range 240 {
		// Nothing but the zip's own signature covers its first header, its directory and its comment.
		at := []int{draw.IntN(len(data)), draw.IntN(40), len(data) - 1 - draw.IntN(1000), len(data) - 1 - draw.IntN(commentSize+22)}[i%4]
		if zipProblems(t, change(data, at), fleet.Certificate()) == "" {
			t.Errorf("seed %d: a change at byte %d of %d passes", seed, at, len(data))
		}
	}
	for name := range unzip(data) {
		changed, without := unzip(data), unzip(data)
		changed[name].Data = change(changed[name].Data, draw.IntN(len(changed[name].Data)))
		if delete(without, name); changed.problems(t, fleet.Certificate()) == "" || without.problems(t, fleet.Certificate()) == "" {
			t.Errorf("seed %d: it passes with %s changed or missing", seed, name)
		}
	}
	for _, name := range []string{"notes.txt", ".hidden", "parquet/.x.parquet", "more/manifest.sig"} {
		f := unzip(data)
		f.put(name, "")
		wantIn(t, f.problems(t, fleet.Certificate()), name+" is not in the manifest")
	}
	down := files{}
	for name, file := range unzip(data) {
		down["export/"+name] = file
	}
	down.put("README.txt", "All is well.")
	wantIn(t, down.problems(t, fleet.Certificate()), "README.txt lies beside")
}
