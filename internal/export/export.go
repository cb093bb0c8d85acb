// Package export writes a snapshot as a zip for other tools, and reads one back to
// verify or replay it. docs/exports.md describes the files.
//
// Every export holds each sample exactly, in Parquet, and a manifest with what is
// missing and the checksum of every file. CSV and COMTRADE files are views: they follow
// from those two alone, so Verify makes them again and compares. Their bytes are
// therefore part of the format, and changing them needs a new Version.
//
// Memory grows with the number of streams, and not with the number of samples.
package export

import (
	"context"
	"fmt"
	"io"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The formats.
const (
	CSV      = "csv"
	Excel    = "excel"
	Parquet  = "parquet"
	COMTRADE = "comtrade"
)

// views has, for each format, what it adds to a table's exact samples. A view returns
// what it had to change, in plain words.
var views = map[string]func(*bundle, *sheet) (changes []string){
	CSV: writeCSV, Excel: writeCSV, COMTRADE: writeCOMTRADE,
	Parquet: func(*bundle, *sheet) []string { return nil },
}

// Formats lists the formats.
func Formats() []string { return []string{CSV, Excel, Parquet, COMTRADE} }

// Options chooses how an export is written.
type Options struct {
	Format       string `json:"format"`
	DecimalComma bool   `json:"decimal_comma,omitempty"` // With semicolons between the cells.
}

// Job is one export.
type Job struct {
	Options
	Status  api.Manifest // It describes Picture.
	Picture *assemble.Picture
	Streams []assemble.StreamID // Some or all of Picture's, in its order.
	Events  []api.EventLog      // Of their turbines.
	Course  *api.Course         // Of Status's one alert, if that has one.
	// Full adds reviews, notes, and the layout of every farm.
	Full bool
	// Cores gives a turn for each table. Jobs share them, to leave the machine's other cores free.
	Cores fair.Share
	Key   *trust.ExportKey // Signs it, unless it is nil.
}

// Name is a name for the zip. It gives the state, unless that is complete.
func (j *Job) Name() string {
	m := Manifest{Manifest: j.Status}
	if state := m.state(); state != api.Complete {
		return fmt.Sprintf("%s-%s-%s.zip", m.id(), state, j.Format)
	}
	return fmt.Sprintf("%s-%s.zip", m.id(), j.Format)
}

// Write writes the zip. After an error, what it wrote does not open as one.
func (j *Job) Write(ctx context.Context, w io.Writer) error {
	m := j.manifest()
	out := newArchive(w, m.alert().Time, &m.Files)
	if err := j.writeFiles(ctx, out, m); err != nil {
		return err
	}
	return out.finish(m, j.Key)
}

func (j *Job) manifest() *Manifest {
	return &Manifest{Version: Version, Options: j.Options, Manifest: j.Status, Tables: layOut(j.Picture, j.Streams)}
}

// writeFiles writes all but the manifest, which it completes.
func (j *Job) writeFiles(ctx context.Context, out *archive, m *Manifest) error {
	cat := j.Picture.Catalog
	if !j.Full {
		m.Manifest, cat = withoutNotes(j.Status), ownFarms(cat, j.Picture.Parts)
		m.contents().Kinds = ownKinds(m.contents().Kinds, cat.Models)
	}
	if m.State = m.state(); j.Picture.Rule != nil {
		rule := j.Picture.Rule
		own := ownPlan(rule.Plan, cat)
		m.Plan = records.Marshal(own)
		m.RuleNeedsFleet = !readsAs(rule.Text, cat, own) && readsAs(rule.Text, j.Picture.Catalog, &rule.Plan)
	}
	m.Remarks = m.remarks(cat)
	gaps := indexGaps(m)

	front := &bundle{}
	front.text(readmeFile, func(w io.Writer) {
		writeReadme(w, m, j.Picture.Catalog, j.Events != nil)
		saySigned(w, j.Key)
	})
	if len(m.contents().Missing) > 0 {
		front.text(missingFile, func(w io.Writer) { writeMissing(w, m) })
	}
	if j.Picture.Trends() != nil {
		front.text(trendsFile, func(w io.Writer) { writeTrendCauses(w, j.Picture) })
	}
	if j.Events != nil {
		front.text(EventsFile, func(w io.Writer) { _ = WriteEvents(w, j.Options, j.Events...) }) // Writing to a bundle never fails.
	}
	if j.Course != nil {
		front.text(courseFile, func(w io.Writer) { writeCourse(w, m.Options, j.Course) })
	}
	if err := out.add(front); err != nil {
		return err
	}
	if _, err := out.addJSON(catalogFile, cat); err != nil {
		return err
	}
	err := inOrder(ctx, j.Cores, len(m.Tables), func(i int) (*bundle, error) {
		s, b := newSheet(m, &m.Tables[i], gaps), &bundle{}
		if err := s.load(j.Picture); err != nil {
			return nil, err
		}
		s.Changes = views[j.Format](b, s)
		return b, writeParquet(b, s)
	}, out.add)
	if err != nil {
		return err
	}
	back := &bundle{}
	back.text(streamsFile, func(w io.Writer) { writeStreams(w, m, j.Picture.Catalog, gaps) })
	return out.add(back)
}

// inOrder does n pieces of work a few at a time, and uses their results in order.
func inOrder[T any](ctx context.Context, cores fair.Share, n int, work func(i int) (T, error), use func(T) error) error {
	numbers := func(yield func(int) bool) {
		for i := 0; i < n && yield(i); i++ {
		}
	}
	for result, err := range fair.InOrder(ctx, cores, numbers, work) {
		if err != nil {
			return err
		}
		if err := use(result); err != nil {
			return err
		}
	}
	return nil
}
