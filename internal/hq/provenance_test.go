package hq_test

import (
	"archive/zip"
	"bytes"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// TestTheAPIAndExportsShowTheMarkersAndClocks has a field sensor with an offset, whose clock also steps back for 2 s.
func TestTheAPIAndExportsShowTheMarkersAndClocks(t *testing.T) {
	r, c := withAPI(t)
	f := r.marking(1)
	scope := r.alert(r.rule(meanRule), 1, 1, (sample.Now()-sample.Minute)/sample.Second*sample.Second)
	piece, whole := r.causes(scope)
	whole.Incarnation, whole.Offset = sample.Unnumbered, -8*sample.Second
	var runs []sample.Run
	for i := range whole.Count {
		row := whole.Rows(i, i+1)
		row.Seq = 0
		runs = append(runs, row)
		if late := row.Start - scope.Alert.Time; 0 < late && late <= 2*sample.Second {
			row.Incarnation, row.Start, row.Offset = sample.Stepped, row.Start+1, row.Offset+1
			runs = append(runs, row)
		}
	}
	r.judge(scope, 1, runs...)
	f.raise(scope)
	pieces := r.pieces(scope, 1, always)
	pieces[0] = snapshottest.Piece(piece.Group, piece.Span, runs...)
	pieces[0].Gaps = append(records.Caveats{{Count: 1, Span: piece.Span, Timing: records.Estimated}}.Notes(), records.TimedNote(piece.Span))
	f.ship(1, pieces...)
	f.awaitVerdict(scope, records.Partial, 1, time.Minute)

	id := scope.Alert.ID().String()
	p := must.Get(c.Picture(t.Context(), id, 0))
	channels := p.Provenance.Channels
	if len(p.Missing) != 1 || p.Missing[0].Reason != "source_restarted" || len(p.Clocks) != 1 || len(p.Numbered) != 1 {
		t.Errorf("missing %+v, clocks %+v, numbered %+v", p.Missing, p.Clocks, p.Numbered)
	}
	if len(channels) != len(pieces) || !channels[0].Cause || channels[1].Markers[0].By != "e1" || len(channels[0].Positions) != 0 || len(channels[1].Positions) != 1 || p.Provenance.Seals[0].By != "e2" {
		t.Errorf("the provenance is %+v", p.Provenance)
	}

	for _, format := range export.Formats() {
		body := must.Get(c.Export(t.Context(), client.SampleRequest{Alert: id}, client.ExportOptions{Format: format}))
		data := must.Get(io.ReadAll(body))
		r.check(body.Close())
		files := must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))
		report := must.Get(must.Get(export.OpenFS(files)).Verify(t.Context()))
		if len(report.Problems) > 0 || report.Seals != 1 {
			t.Errorf("%s: %s", format, report)
		}
		texts := []string{report.String()}
		for _, name := range slices.Concat([]string{"README.txt"}, must.Get(fs.Glob(files, "comtrade/*.hdr"))) {
			texts = append(texts, string(must.Get(fs.ReadFile(files, name))))
		}
		streams := string(must.Get(fs.ReadFile(files, "streams.csv")))
		if strings.Count(streams, ",estimated,timing") != 1 || !strings.Contains(streams, ",as_sent,numbers") {
			t.Errorf("%s lists the streams as %s", format, streams)
		}
		for _, text := range texts {
			if !strings.Contains(text, "(sensors of gearbox oil temp) are marked ESTIMATED") || !strings.Contains(text, "checked only by timing") {
				t.Errorf("%s gives no timing: %s", format, text)
			}
			if !strings.Contains(text, "(sensors of gearbox oil temp) are NOT as sent: an offset of -8s") || !strings.Contains(text, "windsnap's") {
				t.Errorf("%s says only: %s", format, text)
			}
		}
	}
}
