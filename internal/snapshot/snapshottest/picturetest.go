// Package snapshottest makes rules, samples and seals for tests of snapshots.
package snapshottest

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Rule checks a rule's text, and returns it as version 1.
func Rule(t testing.TB, cat *catalog.Catalog, id int, text string) *records.Rule {
	t.Helper()
	result := lang.Check(text, cat, nil)
	if result.Plan == nil {
		t.Fatalf("rule %q: %s", text, result.Message)
	}
	return &records.Rule{ID: id, Version: 1, Name: "test rule", Text: text, Catalog: cat.Version, Plan: *result.Plan}
}

// Kind finds a kind by name.
func Kind(cat *catalog.Catalog, name string) sample.KindID {
	return cat.Kinds[slices.IndexFunc(cat.Kinds, func(k catalog.Kind) bool { return k.Name == name })].ID
}

// Value is what a sensor reads at a sequence number: a noisy value in steps of 1/16.
func Value(place assemble.Place, sensor int, seq uint64) float64 {
	hash := (seq*1021 + uint64(sensor*97+place.Turbine*13+int(place.Kind))) * 0x9e3779b97f4a7c15
	return 60 + float64((hash^hash>>29)*0xbf58476d1ce4e5b9>>56)/16
}

// Run is a group's samples in a span, at the declared rate. Each is at a multiple of
// the spacing, and that multiple is its sequence number.
func Run(cat *catalog.Catalog, place assemble.Place, span sample.Span) sample.Run {
	step := sample.Time(float64(sample.Second) / cat.Hz(cat.Farm(place.Farm).Turbine(place.Turbine), place.Kind))
	first := span.From/step + 1
	r := sample.Run{
		Kind: place.Kind, Sensors: cat.Kinds[place.Kind].Count, Count: int(span.To/step - first + 1),
		Incarnation: 1, Seq: uint64(first), Start: first * step, Step: step,
	}
	r.Values = make([]byte, 0, 4*r.Count*r.Sensors)
	for row := range uint64(r.Count) {
		for sensor := range r.Sensors {
			r.Values = binary.LittleEndian.AppendUint32(r.Values, math.Float32bits(float32(Value(place, sensor, r.Seq+row))))
		}
	}
	return r
}

// Piece packs runs.
func Piece(group sample.Group, span sample.Span, runs ...sample.Run) records.Piece {
	var data []byte
	for i := range runs {
		if runs[i].Count > 0 {
			data = runs[i].Append(data)
		}
	}
	piece := records.Piece{Group: group, Span: span}
	if data != nil {
		piece.Data = codec.Encode(data)
	}
	return piece
}

// Marked returns a piece with the mark that its source stage would have given it.
func Marked(piece records.Piece, edition uint64) records.Piece {
	var runs []byte
	if len(piece.Data) > 0 {
		runs = must.Get(codec.Decode(piece.Data))
	}
	piece.Mark = records.Mark{Digest: sample.Digest(runs, piece.Span), Edition: edition, By: "e1", Opened: piece.Span.From, Closed: piece.Span.To}
	return piece
}

// Whole is the piece with all of Run's samples.
func Whole(cat *catalog.Catalog, place assemble.Place, span sample.Span) records.Piece {
	return Piece(place.Group, span, Run(cat, place, span))
}

// Seals runs an alert's task as an edge does, from well before the window and over the
// samples in the span sent, and seals each step through a time.
func Seals(scope *assemble.Scope, sent sample.Span, through sample.Time) []records.Seal {
	c, a := &scope.Rule.Plan.Condition, scope.Alert
	from := max(scope.Parts[0].Span.From-7*sample.Second, a.DataFrom)
	task := stage.New(c, scope.Catalog, a.Farm, stage.PartitionOf(c, scope.Catalog, a.Key), from)
	for _, g := range task.Inputs() {
		if run := Run(scope.Catalog, assemble.Place{Farm: a.Farm, Group: g}, sent.Clip(sample.Span{From: from, To: through})); run.Count > 0 {
			task.Feed(g.Turbine, &run)
		}
	}
	task.Keep(scope.Window.From)
	task.Advance(through, nil)
	var seals []records.Seal
	for step := range c.Steps {
		span := stage.Span(c, step, scope.Window)
		span.To = through
		seals = append(seals, records.Seal{Through: through, Sum: stage.Sum(task.Outputs(a.Key, step, span))})
	}
	return seals
}

// Always is a span in which a source never stops.
var Always = sample.Span{To: sample.Forever}
