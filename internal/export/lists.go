package export

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func (m *Manifest) headline() string {
	a := m.alert()
	if asked := a.ByHand; asked != nil && asked.Rule != 0 {
		return strings.TrimSpace(fmt.Sprintf("Snapshot %s of farm %d at %s: a %s. %s", a.Snapshot, a.Farm, a.Time, asked.What(), asked.Note))
	} else if asked != nil && asked.Reason != "" {
		return fmt.Sprintf("Snapshot %s of farm %d at %s: a %s. See alert %s.", a.Snapshot, a.Farm, a.Time, asked.What(), asked.MoreOf)
	} else if asked != nil {
		return strings.TrimSpace(fmt.Sprintf("Snapshot %s of farm %d at %s, asked for by %s. %s", a.Snapshot, a.Farm, a.Time, asked.By, asked.Note))
	}
	if m.Picture != nil && a.Standing != "" && a.Standing != api.Confirmed {
		return strings.TrimSpace(fmt.Sprintf("%s. Alert %s, at %s, is %s. %s", m.Picture.Headline, a.ID, a.Time, strings.ToUpper(a.Standing), a.StandingReason))
	}
	if m.Picture != nil {
		return fmt.Sprintf("%s. Alert %s, at %s.", m.Picture.Headline, a.ID, a.Time)
	}
	standing := api.ThatStand(m.Snapshot.Members)
	first := &standing[0]
	text := fmt.Sprintf("Snapshot %s: %s. The first was on %s, at %s.", m.Snapshot.ID, api.Count(len(standing), "alert"), first.Place(), first.Time)
	withdrawn := len(m.Snapshot.Members) - len(standing)
	switch {
	case first.Standing == api.Withdrawn:
		text += " No alert stands: each was withdrawn."
	case withdrawn > 0:
		text += fmt.Sprintf(" That leaves out %s. Seconds are counted from %s.", api.Count(withdrawn, "withdrawn alert"), a.Time)
	}
	return text
}

// Status says in a sentence or two whether anything is missing.
func (m *Manifest) Status() string {
	c, text := m.contents(), "The snapshot is complete."
	if m.State != api.Complete {
		text = "The snapshot is PARTIAL."
		if m.State != api.Partial {
			text = "The snapshot was NOT YET SAVED, and still collecting."
		}
	}
	if len(c.Missing) > 0 {
		text += fmt.Sprintf(" It has %s, which %s and %s list with the reasons.", api.Count(len(c.Missing), "gap"), missingFile, manifestFile)
	}
	if m.Filtered {
		text += " Only some of its streams were exported."
	}
	return text
}

func writeReadme(w io.Writer, m *Manifest, cat *catalog.Catalog, hasEvents bool) {
	say(w, "%s", m.headline())
	say(w, "%s", m.Status())
	for _, remark := range slices.Concat(m.about(cat), m.Remarks) {
		say(w, "%s", remark)
	}
	say(w, "")
	entry := func(name, text string) { say(w, "%-14s %s", name, text) }
	switch m.Options.Format {
	case CSV, Excel:
		entry("csv/", "A file for each turbine and rate, and for each step of the rule. An empty cell is no sample.")
	case COMTRADE:
		entry("comtrade/", "A record for each turbine and rate, and for each step of the rule. Its .hdr declares any resampling.")
	}
	entry("parquet/", "Every sample exactly, a row each, with its sequence number and quality.")
	entry(streamsFile, "Each stream's name, unit and table, and the site's tag for it.")
	if hasEvents {
		entry(EventsFile, "The turbines' codes, states and switches in the window and the day before, as far as those had arrived.")
	}
	entry(catalogFile, "The fleet and its sensors, as the rule knew them.")
	entry(manifestFile, "The rule, the alerts, the streams, the gaps, and each file's SHA-256.")
	say(w, "")
	say(w, `Times are in UTC. "windsnap verify" checks this export, zipped or not, with no server.`)
}

func writeStreams(w io.Writer, m *Manifest, cat *catalog.Catalog, gaps gapIndex) {
	l := newLines(w, m.Options)
	l.text("stream", "farm", "turbine", "step", "name", "unit", "table", "samples", "missing (s)", "tag", "farm name", "turbine name", "timing", "gaps checked by", "unsure")
	l.end()
	timings := map[[2]int][]api.Timing{}
	for _, t := range m.contents().Timings {
		timings[[2]int{t.Farm, t.Turbine}] = append(timings[[2]int{t.Farm, t.Turbine}], t)
	}
	for _, table := range m.Tables {
		for _, s := range table.Streams {
			l.text(s.ID.String())
			l.id(s.ID.Farm, s.ID.Turbine, s.ID.Step)
			l.text(s.Name, s.Unit, table.Name, fmt.Sprint(s.Samples))
			l.seconds(gaps.of(s.ID).Len())
			tag, farm, turbine := siteNames(cat, s.ID)
			l.text(tag, farm, turbine)
			l.text(timingsOf(m.contents(), timings[[2]int{s.ID.Farm, s.ID.Turbine}], s.ID))
			l.text(whyUnsure(m.contents(), s.ID))
			l.end()
		}
	}
}

// siteNames returns what the site calls a stream's sensor, farm and turbine. Any may be empty.
func siteNames(cat *catalog.Catalog, id api.Stream) (tag, farmName, turbineName string) {
	if id.Step == 0 && id.Sensor <= len(cat.Kinds[id.Kind].Tags) {
		tag = cat.Kinds[id.Kind].Tags[id.Sensor-1]
	}
	farm := cat.Farm(id.Farm)
	if turbine := farm.Turbine(id.Turbine); turbine != nil {
		turbineName = turbine.Name
	}
	return tag, farm.Name, turbineName
}

func writeMissing(w io.Writer, m *Manifest) {
	l := newLines(w, m.Options)
	l.text("farm", "turbine", "step", "name", "first sensor", "sensors", "after (UTC)", "through (UTC)", "after (s)", "through (s)", "reason", "in words", "may yet arrive")
	l.end()
	for _, gap := range m.contents().Missing {
		l.id(gap.Stream.Farm, gap.Stream.Turbine, gap.Stream.Step)
		l.text(gap.Name)
		l.id(gap.Stream.Sensor, gap.Count)
		l.time(gap.After, gap.Through)
		l.seconds(sample.Time(gap.After - m.alert().Time))
		l.seconds(sample.Time(gap.Through - m.alert().Time))
		l.text(gap.Reason, gap.Detail, yes(gap.Open))
		l.end()
	}
}

func yes(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}

// AlertSheet writes alerts as CSV, a row each.
type AlertSheet struct{ l *lines }

// NewAlertSheet writes the header. The format is CSV or Excel.
func NewAlertSheet(w io.Writer, o Options) AlertSheet {
	l := newLines(w, o)
	l.text(strings.Split("time (UTC),farm,feeder,turbine,sensor,severity,value,unit,rule,rule version,rule name,message,"+
		"active,cleared (UTC),cleared by,shelved,acknowledged (UTC),acknowledged by,note,alert,snapshot,snapshot state,saved (UTC),"+
		"value is,standing,standing reason,all notes,verdict,review note,never delete,turbine name,farm name,value word,timing,"+
		"onset (UTC),worst value,worst at (UTC),latest value,latest at (UTC),linked snapshots", ",")...)
	l.end()
	return AlertSheet{l}
}

// Add writes more alerts, and returns the first error in writing so far.
func (s AlertSheet) Add(alerts []api.Alert) error {
	for _, a := range alerts {
		l, ack := s.l, cmp.Or(a.Ack, &api.Ack{})
		l.time(a.Time)
		l.id(a.Farm, a.Feeder, a.Turbine)
		l.text(a.SensorName, a.Severity)
		l.number(float64(a.Value), true)
		l.text(a.Unit)
		l.id(a.Rule, a.RuleVersion)
		l.text(a.RuleName, a.Message, yes(a.Active))
		l.time(a.Cleared)
		l.text(a.ClearedBy, yes(a.Shelved))
		l.time(ack.At)
		l.text(ack.By, ack.Note, a.ID, a.Snapshot, a.State)
		l.time(a.Saved)
		review := cmp.Or(a.Review, &api.Review{})
		l.text(a.ValueName, a.Standing, a.StandingReason, allNotes(a.Notes), review.Verdict, review.Note, yes(review.Hold), a.TurbineName, a.FarmName, a.ValueWord, a.Timing)
		l.course(&a)
		l.end()
	}
	return s.l.err
}

func allNotes(notes []api.Note) string {
	lines := make([]string, len(notes))
	for i, note := range notes {
		lines[i] = fmt.Sprintf("%s (%s): %s", note.By, note.Action, note.Note)
	}
	return strings.Join(lines, "\n")
}
