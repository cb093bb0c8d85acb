package export

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// CaseVersion is that of a case's manifest.
const CaseVersion = 1

const (
	pageFile     = "case.html"
	alertsFile   = "alerts.csv"
	othersFile   = "other-alerts.csv"
	watchingFile = "watching.csv"
	alertsFolder = "alerts/"
	filesFolder  = "files/"
)

// The states of Watching.
const (
	IsWatching  = "watching"
	Partly      = "partly watching"
	NotWatching = "not watching"
	NotKnown    = "not known"
)

// Watching is a span in which one rule did the same on one turbine.
type Watching struct {
	api.Span
	Rule, Version int
	State, Reason string
}

// CaseManifest is a case's manifest.json.
type CaseManifest struct {
	Version int            `json:"windsnap_case"`
	Options Options        `json:"options"`
	Case    api.CaseDetail `json:"case"`
	By      string         `json:"exported_by"`
	At      api.Time       `json:"exported"`
	// Since and Until, if set, have narrowed its alerts.
	Since api.Time `json:"since,omitempty"`
	Until api.Time `json:"until,omitempty"`
	// Span is that of the trends, the other alerts and the watching.
	Span       api.Span `json:"span"`
	MoreOthers bool     `json:"more_other_alerts,omitempty"` // Only the latest are listed.
	// LeftOut says, by id, why an alert or a snapshot has no folder.
	LeftOut map[string]string `json:"left_out"`
	Files   []File            `json:"files"`
}

// CaseTurbine is one that a case is about.
type CaseTurbine struct {
	ID   int
	Name string
	// Trends visits a kind's rows at a time, and says whether a rule reads that.
	Trends   func(visit func(kind *catalog.Kind, rows []api.TrendRow, isRead bool) error) error
	Watching func() ([]Watching, error)
}

// CaseJob is the export of a case. It holds one alert's samples, one turbine's trends or one file at a time.
type CaseJob struct {
	Options
	Full         bool // It adds the case's note, and what it does to a Job.
	Key          *trust.ExportKey
	By           string
	At           api.Time
	Since, Until api.Time
	Span         api.Span
	Case         api.CaseDetail
	Turbines     []CaseTurbine
	Others       []api.Alert // Of those turbines, newest first.
	MoreOthers   bool
	IsUnheard    bool // Headquarters is not hearing from the farm, so its alerts may be out of date.
	// Open gives use the export of one alert or snapshot, or says why there can be none.
	Open     func(id string, use func(*Job) error) (leftOut string, err error)
	ReadFile func(i int) ([]byte, error) // One of Case.Files.
}

// Name is a name for the zip.
func (j *CaseJob) Name() string { return fmt.Sprintf("case-%s.zip", j.Case.ID) }

// Write writes the zip. After an error, what it wrote does not open as one.
func (j *CaseJob) Write(ctx context.Context, w io.Writer) error {
	if !j.Full {
		j.Case.Note = ""
		for _, alerts := range [][]api.Alert{j.Case.Alerts, j.Case.Snapshots, j.Others} {
			for i := range alerts {
				dropNotes(&alerts[i])
			}
		}
	}
	m := &CaseManifest{
		Version: CaseVersion, Options: j.Options, Case: j.Case, By: j.By, At: j.At, Since: j.Since, Until: j.Until,
		Span: j.Span, MoreOthers: j.MoreOthers, LeftOut: map[string]string{},
	}
	out, page, lists := newArchive(w, j.At, &m.Files), &casePage{CaseManifest: m, Others: j.Others, IsUnheard: j.IsUnheard}, &bundle{}
	lists.text(readmeFile, func(w io.Writer) { writeCaseReadme(w, m, j.Key) })
	lists.text(alertsFile, func(w io.Writer) { _ = NewAlertSheet(w, j.Options).Add(j.Case.Alerts) }) // Writing to a bundle never fails.
	lists.text(othersFile, func(w io.Writer) { _ = NewAlertSheet(w, j.Options).Add(j.Others) })
	if err := out.add(lists); err != nil {
		return err
	}
	for _, a := range slices.Concat(j.Case.Alerts, j.Case.Snapshots) {
		leftOut, err := j.Open(a.ID, func(one *Job) error { return j.writeAlert(ctx, out, page, one) })
		if err != nil {
			return err
		} else if leftOut != "" {
			m.LeftOut[a.ID] = leftOut
		}
	}
	for _, turbine := range j.Turbines {
		if err := j.writeTurbine(out, page, turbine); err != nil {
			return err
		}
	}
	for i, file := range j.Case.Files {
		data, err := j.ReadFile(i)
		if err == nil {
			err = out.addBytes(filesFolder+file.Name, data)
		}
		if err != nil {
			return err
		}
	}
	var err error
	back := &bundle{}
	back.text(watchingFile, func(w io.Writer) { writeWatching(w, j.Options, m.Case.Farm, page.Turbines) })
	if back.text(pageFile, func(w io.Writer) { err = casePageTemplate.Execute(w, page) }); err != nil {
		return err
	}
	if err := out.add(back); err != nil {
		return err
	}
	return out.finish(m, j.Key)
}

// writeAlert writes a whole export into a folder, which can then be replayed by itself.
func (j *CaseJob) writeAlert(ctx context.Context, out *archive, page *casePage, one *Job) error {
	one.Options, one.Full = j.Options, j.Full
	m := one.manifest()
	folder := out.folder(alertsFolder+m.id(), &m.Files)
	if err := one.writeFiles(ctx, folder, m); err != nil {
		return err
	}
	if _, err := folder.addJSON(manifestFile, m); err != nil {
		return err
	}
	return page.addAlert(ctx, one, m)
}

func (j *CaseJob) writeTurbine(out *archive, page *casePage, turbine CaseTurbine) (err error) {
	shown, b := pageTurbine{ID: turbine.ID, Name: turbine.Name, File: fmt.Sprintf("trends/turbine%d.csv", turbine.ID)}, &bundle{}
	if shown.Watching, err = turbine.Watching(); err != nil {
		return err
	}
	o := j.Options
	if o.Format != Excel {
		o.Format = CSV
	}
	b.text(shown.File, func(w io.Writer) {
		file := NewTrendFile(w, o, 0)
		err = turbine.Trends(func(kind *catalog.Kind, rows []api.TrendRow, isRead bool) error {
			page.addTrend(&shown, kind, rows, isRead)
			return file.Add(rows)
		})
		_ = file.Close()
	})
	if err != nil {
		return err
	}
	page.Turbines = append(page.Turbines, shown)
	return out.add(b)
}

func writeWatching(w io.Writer, o Options, farm int, turbines []pageTurbine) {
	l := newLines(w, o)
	l.text("farm", "turbine", "rule", "rule version", "from (UTC)", "to (UTC)", "state", "reason")
	l.end()
	for _, turbine := range turbines {
		for _, span := range turbine.Watching {
			l.id(farm, turbine.ID, span.Rule, span.Version)
			l.time(span.After, span.Through)
			l.text(span.State, span.Reason)
			l.end()
		}
	}
}

func (m *CaseManifest) headline() string {
	return fmt.Sprintf("Case %s of farm %d: %s. Exported by %s at %s.", m.Case.ID, m.Case.Farm, m.Case.Title, m.By, m.At)
}

func writeCaseReadme(w io.Writer, m *CaseManifest, key *trust.ExportKey) {
	say(w, "%s", m.headline())
	say(w, "")
	entry := func(name, text string) { say(w, "%-17s %s", name, text) }
	entry(pageFile, "Start here: the case with its plots, and whatever is missing. It needs no account or network.")
	entry(alertsFile, "The case's alerts.")
	entry(alertsFolder, "Every sample of each of them, and of their linked snapshots.")
	entry(othersFile, "The same turbines' earlier and later alerts, of any rule.")
	entry("trends/", "Their ten-minute values.")
	entry(watchingFile, "When each rule was and was not watching. The page says how that is known.")
	entry(filesFolder, "Attached files, if any. The signature shows that they are as attached, and not who made them.")
	entry(manifestFile, "The case, and each file's SHA-256.")
	say(w, "")
	say(w, "Times are in UTC.")
	saySigned(w, key)
}
