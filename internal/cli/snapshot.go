package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

func snapshotCommand() *cobra.Command {
	cmd := group("snapshot", "Take a snapshot by hand; show, download and review what was saved",
		snapshotStatus(), snapshotDownload(), snapshotReview(), snapshotTake(), snapshotMore(), snapshotList())
	cmd.Aliases = []string{"snapshots"}
	return cmd
}

// target takes an alert's id, a snapshot's, or "latest" for the newest alert.
func (s *Session) target(wait bool) (alert, snapshot string, err error) {
	switch id := s.Args[0]; {
	case isAlertID(id):
		alert = id
	case id != "latest":
		snapshot = id
	default:
		newest, err := s.Alerts(s.Ctx, client.AlertSearch{Limit: 1})
		if err != nil {
			return "", "", err
		}
		s.noteUnlinked(0, notHere)
		if len(newest) == 0 {
			return "", "", errors.New("there has been no alert yet")
		}
		alert = newest[0].ID
	}
	if wait {
		err = s.awaitSaved(alert, snapshot)
	}
	return alert, snapshot, err
}

// awaitSaved waits until an alert has a record, or else all of a snapshot's have.
func (s *Session) awaitSaved(alert, snapshot string) error {
	for told := false; ; told = true {
		if state, err := s.state(alert, snapshot, 0); state == api.Complete || state == api.Partial || err != nil {
			return err
		}
		if !told {
			s.note("Waiting for headquarters to save it...")
		}
		select {
		case <-time.After(250 * time.Millisecond):
		case <-s.Ctx.Done():
			return s.Ctx.Err()
		}
	}
}

// state returns the state of an alert's record, or else of a whole snapshot.
func (s *Session) state(alert, snapshot string, revision int) (string, error) {
	switch {
	case revision != 0:
		p, err := s.Picture(s.Ctx, alert, revision)
		return p.Alert.State, err
	case alert != "":
		a, err := s.Alert(s.Ctx, alert)
		return a.State, err
	}
	for _, state := range []string{api.Collecting, api.Partial} {
		found, err := s.Alerts(s.Ctx, client.AlertSearch{AlertFilter: client.AlertFilter{Snapshot: snapshot}, State: state, Limit: 1})
		if err != nil || len(found) > 0 {
			return state, err
		}
	}
	return api.Complete, nil
}

var errRevision = errors.New("each alert's record has its own revisions: give an alert's id with --revision")

func snapshotStatus() *cobra.Command {
	var wait bool
	var revision int
	cmd := Command("status (ALERT | SNAPSHOT | latest)", "Say whether it is saved, and exactly what is missing", cobra.ExactArgs(1), func(s *Session) error {
		alert, snapshot, err := s.target(wait)
		switch {
		case err != nil:
			return err
		case alert != "":
			picture, err := s.Picture(s.Ctx, alert, revision)
			return s.show(picture, err, func() { s.picture(&picture) })
		case revision != 0:
			return errRevision
		}
		whole, err := s.Snapshot(s.Ctx, snapshot)
		return s.show(whole, err, func() { s.snapshot(&whole) })
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until it is saved")
	cmd.Flags().IntVar(&revision, "revision", 0, "an earlier revision of the alert's record")
	return cmd
}

func (s *Session) field(name, format string, args ...any) {
	s.say("%-9s %s", name, fmt.Sprintf(format, args...))
}

func (s *Session) picture(p *api.Picture) {
	a := &p.Alert
	s.say("%s\n", p.Headline)
	if a.ByHand != nil {
		s.byHand(a)
		s.contents(&p.Contents, p.Review, a.Time)
		return
	}
	s.field("Alert", "%s, %s, at %s; %s", a.ID, a.Severity, exactly(a.Time), status(a))
	if a.Message != "" {
		s.field("Message", "%s", a.Message)
	}
	if a.StandingReason != "" {
		s.field("Standing", "%s: %s", a.Standing, a.StandingReason)
	}
	if rows := p.Provenance.Trends; rows != nil {
		s.field("Causes", "the trends of %s on %s, from %s to %s", strings.Join(rows.Sensors, ", "), api.Count(len(rows.Turbines), "turbine"), when(rows.Since), when(rows.Until))
	}
	if a.Timing != "" {
		s.field("Time", "%s: %s", a.Timing, a.TimingReason)
	}
	if a.Ack != nil {
		s.field("Acked", "by %s at %s", a.Ack.By, when(a.Ack.At))
	}
	for _, note := range a.Notes {
		s.field("Note", "%s (%s) at %s: %s", note.By, note.Action, when(note.At), note.Note)
	}
	s.field("Rule", "%d, version %d: %s", a.Rule, a.RuleVersion, oneLine(p.Provenance.Rule.Text))
	state := a.State
	if a.Saved != 0 {
		state += fmt.Sprintf(", saved %s after the alert (revision %d)", between(a.Time, a.Saved), a.Revision)
	}
	s.field("Snapshot", "%s: %s", cmp.Or(a.Snapshot, "no id yet"), state)
	s.course(a, nil)
	s.contents(&p.Contents, p.Review, a.Time)
}

func (s *Session) snapshot(whole *api.Snapshot) {
	if a := &whole.Members[0]; a.ByHand != nil {
		s.byHand(a)
		s.contents(&whole.Contents, whole.Review, a.Time)
		return
	}
	var states []string
	for _, state := range slices.Sorted(maps.Keys(whole.States)) {
		states = append(states, api.Count(whole.States[state], "")+" "+state)
	}
	standing := api.ThatStand(whole.Members)
	first := row{Alert: standing[0]}
	summary := strings.Join(states, ", ")
	if first.Standing == api.Withdrawn {
		summary += "; all withdrawn"
	} else if withdrawn := len(whole.Members) - len(standing); withdrawn > 0 {
		summary += "; " + api.Count(withdrawn, "") + " withdrawn"
	}
	s.field("Snapshot", "%s: %s", whole.ID, whole.State)
	if whole.Saved != 0 {
		s.field("Saved", "%s after the first alert", between(first.Time, whole.Saved))
	}
	s.field("Alerts", "%s", summary)
	s.field("First", "%s at %s, %s: %s", first.ID, exactly(first.Time), first.Place(), first.describe())
	s.contents(&whole.Contents, whole.Review, first.Time)
}

// timings says how far the times and values can be trusted, and the check for gaps.
func (s *Session) timings(c *api.Contents, alert api.Time) {
	const shown = 8
	timings := c.TimingsByTurbine()
	for _, t := range timings[:min(shown, len(timings))] {
		s.field("Times", "%s for %s of farm %d, %s, within %+.1f s to %+.1f s. %s", t.Timing, c.KindNames(t.Sensors), t.Farm,
			api.Turbines(s.forNames(), t.Farm, t.Turbine), time.Duration(t.After-alert).Seconds(), time.Duration(t.Through-alert).Seconds(), t.Detail)
	}
	switch {
	case len(timings) > shown:
		s.field("Times", "and %s more, which --json lists", api.Count(len(timings)-shown, ""))
	case len(timings) == 0:
		s.field("Times", "%s", strings.ReplaceAll(c.Timing, "_", " "))
	}
	for _, u := range c.Unsure[:min(shown, len(c.Unsure))] {
		s.field("Values", "unsure for %s of farm %d, %s, since %s and to %+.1f s. %s", c.KindNames(u.Sensors), u.Farm,
			api.Turbines(s.forNames(), u.Farm, u.Turbine), when(u.Since), time.Duration(u.Through-alert).Seconds(), u.Detail)
	}
	if len(c.Unsure) > shown {
		s.field("Values", "and %s more, which --json lists", api.Count(len(c.Unsure)-shown, ""))
	}
	for _, code := range c.StatusCodes[:min(shown, len(c.StatusCodes))] {
		s.field("Status", "%s for %s of farm %d, %s, within %+.1f s to %+.1f s", code.Words(), c.KindNames(code.Sensors), code.Farm,
			api.Turbines(s.forNames(), code.Farm, code.Turbine), time.Duration(code.After-alert).Seconds(), time.Duration(code.Through-alert).Seconds())
	}
	if len(c.StatusCodes) > shown {
		s.field("Status", "and %s more, which --json lists", api.Count(len(c.StatusCodes)-shown, ""))
	}
	if n := len(c.CheckedByTiming); n > 0 {
		s.field("Gaps", "streams of %s %s", api.Count(n, "turbine"), api.CheckedByTimingWords)
	}
}

// contents lists what is missing by reason, with times in seconds from the alert.
func (s *Session) contents(c *api.Contents, review *api.Review, alert api.Time) {
	if c.AtHQ {
		s.field("Streams", "the farm no longer holds them: ask headquarters")
		return
	}
	s.field("Streams", "%s of %s whole; %d%% of their time", api.Count(c.Progress.Whole, ""), api.Count(c.Progress.Streams, ""), int(100*c.Progress.Share))
	for _, clock := range c.Clocks {
		s.field("Clock", "farm %d, %s: its times were moved by %s", clock.Farm, api.Turbines(s.forNames(), clock.Farm, clock.Turbine), time.Duration(clock.Offset))
	}
	s.timings(c, alert)
	if review != nil {
		s.field("Review", "%s", reviewWords(review))
	}
	const wordings = 5 // Of one reason. Each jump in sequence numbers has its own.
	byReason, worded, others := map[string][]api.Missing{}, map[string]int{}, 0
	for _, m := range c.Missing {
		why := m.Detail
		if m.Open {
			why += " It may yet arrive."
		}
		if byReason[why] == nil {
			if worded[m.Reason]++; worded[m.Reason] > wordings {
				others++
				continue
			}
		}
		byReason[why] = append(byReason[why], m)
	}
	const shown = 8
	for _, why := range slices.Sorted(maps.Keys(byReason)) {
		s.say("\nMissing: %s", why)
		for i, m := range byReason[why] {
			if i == shown {
				s.say("  and %s more, which --json lists", api.Count(len(byReason[why])-shown, ""))
				break
			}
			name := m.Name
			if m.Count > 1 {
				name += fmt.Sprintf(" %d-%d", m.Stream.Sensor, m.Stream.Sensor+m.Count-1)
			} else if m.Stream.Step == 0 && slices.ContainsFunc(c.Kinds, func(k api.Kind) bool { return int(k.ID) == m.Stream.Kind && k.Count > 1 }) {
				name += fmt.Sprint(" ", m.Stream.Sensor)
			}
			place := (&api.Alert{Farm: m.Stream.Farm, Key: m.Stream.Key}).PlaceIn(s.forNames())
			s.say("  %s, %s: %+.3f s to %+.3f s", place, name, time.Duration(m.After-alert).Seconds(), time.Duration(m.Through-alert).Seconds())
		}
	}
	if others > 0 {
		s.say("\nMissing for the same reasons: %s, which --json lists", api.Count(others, "more span"))
	}
}

func reviewWords(r *api.Review) string {
	words := cmp.Or(r.Verdict, "no verdict")
	if r.VerdictBy != "" && r.VerdictBy != r.By {
		words += " by " + r.VerdictBy
	}
	if r.Hold {
		words += ", on hold"
	}
	words += fmt.Sprintf(" (%s, %s)", r.By, when(r.At))
	if r.NoteBy != "" && r.NoteBy != r.By {
		words += ", with a note by " + r.NoteBy
	}
	return strings.TrimSuffix(words+": "+r.Note, ": ")
}

// sampleFlags chooses samples, and the file for them.
type sampleFlags struct {
	client.SampleRequest
	path string
	wait bool
}

func (f *sampleFlags) attach(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVarP(&f.path, "output", "o", "", "the `file` to write, or - for standard output (default: named after the id)")
	flags.BoolVar(&f.wait, "wait", false, "wait until it is saved")
	flags.IntVar(&f.Revision, "revision", 0, "an earlier revision of the alert's record")
	flags.IntSliceVar(&f.Farms, "farm", nil, "only these farms")
	flags.IntSliceVar(&f.Turbines, "turbine", nil, "only these `turbines`")
	acceptNames(cmd, "turbine")
	flags.StringSliceVar(&f.Kinds, "kind", nil, "only these kinds of sensor, such as \"rotor speed\"")
	flags.StringSliceVar(&f.Components, "component", nil, "only these components, such as gearbox")
	flags.StringSliceVar(&f.Streams, "stream", nil, "only these streams, such as farm3.turbine41.kind7.sensor2")
	flags.StringVar(&f.Only, "only", "", "raw or derived")
}

// find sets the alert or the snapshot, and returns its state.
func (f *sampleFlags) find(s *Session) (state string, err error) {
	if f.Alert, f.Snapshot, err = s.target(f.wait); err != nil {
		return "", err
	}
	if f.Snapshot != "" && f.Revision != 0 {
		return "", errRevision
	}
	return s.state(f.Alert, f.Snapshot, f.Revision)
}

func snapshotDownload() *cobra.Command {
	var f sampleFlags
	var format, decimal string
	cmd := Command("download (ALERT | SNAPSHOT | latest)", "Save every sample, with its sequence number, time and causes", cobra.ExactArgs(1), func(s *Session) error {
		ext := strings.ToLower(filepath.Ext(f.path))
		if slices.Contains([]string{".parquet", ".cfg", ".xlsx", ".zip"}, ext) {
			return fmt.Errorf("a download is JSON lines, binary or one table, and not %s: name the file .jsonl, .wsnp or .csv, or use \"windsnap export\"", ext)
		}
		format = cmp.Or(strings.ToLower(format), map[string]string{".wsnp": "binary", ".csv": "csv"}[ext], "jsonl")
		state, err := f.find(s)
		if err != nil {
			return err
		}
		body, err := s.OpenSamplesAs(s.Ctx, f.SampleRequest, format, decimal)
		if err != nil {
			return err
		}
		defer body.Close()
		if format == "csv" || format == "excel" {
			return s.saveSamples(cmp.Or(f.path, filepath.Base(f.Alert+f.Snapshot)+".csv"), body, state, "the column quality")
		}
		path := cmp.Or(f.path, filepath.Base(f.Alert+f.Snapshot)+map[string]string{"jsonl": ".jsonl", "binary": ".wsnp"}[format])
		return s.saveSamples(path, body, state, "the manifest at the start of the file")
	})
	f.attach(cmd)
	cmd.Flags().StringVar(&format, "format", "", "jsonl; binary, which is some 50 times smaller; or csv or excel, for one table with names and units (default jsonl)")
	cmd.Flags().StringVar(&decimal, "decimal", "", "`comma` gives a table decimal commas, and semicolons between its cells")
	return cmd
}

// saveSamples saves a file, and says whether its snapshot is complete or else where the gaps are listed.
func (s *Session) saveSamples(path string, from io.Reader, state, list string) error {
	written, err := s.save(path, from)
	if err == nil && state == api.Complete {
		s.note("Wrote %s to %s. The snapshot is complete.", api.Size(written), path)
	} else if err == nil {
		s.note("Wrote %s to %s. The snapshot is %s: %s lists what is missing.", api.Size(written), path, state, list)
	}
	return err
}

// save writes a file under its name only once it is whole. It writes straight to
// "-", which is standard output, and to a pipe or device.
func (s *Session) save(path string, from io.Reader) (int64, error) {
	if path == "-" {
		return io.Copy(s.cmd.OutOrStdout(), from)
	}
	part := path + ".part"
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		part = path
	}
	f, err := os.Create(part)
	if err != nil {
		return 0, err
	}
	written, err := io.Copy(f, from)
	if err == nil && part != path {
		err = f.Sync()
	}
	switch err = errors.Join(err, f.Close()); {
	case part == path:
		return written, err
	case err != nil:
		return 0, errors.Join(fmt.Errorf("the download broke off, and nothing was kept: %w", err), os.Remove(part))
	}
	return written, os.Rename(part, path)
}

func snapshotReview() *cobra.Command {
	var verdict, note string
	var hold bool
	cmd := Command("review (ALERT | SNAPSHOT | latest)", "Give an alert, or all of a snapshot's, a verdict and a note, or a hold against deletion", cobra.ExactArgs(1), func(s *Session) error {
		alert, snapshot, err := s.target(false)
		if err != nil {
			return err
		}
		var req api.ReviewRequest
		if s.cmd.Flags().Changed("verdict") {
			req.Verdict = &verdict
		}
		if s.cmd.Flags().Changed("note") {
			req.Note = &note
		}
		if s.cmd.Flags().Changed("hold") {
			req.Hold = &hold
		}
		if alert == "" {
			review, err := s.Review(s.Ctx, snapshot, req)
			return s.show(review, err, func() { s.say("Snapshot %s: %s", snapshot, reviewWords(&review)) })
		}
		if _, err := s.ReviewAlerts(s.Ctx, api.AlertsReview{Alerts: []string{alert}, ReviewRequest: req}); err != nil {
			return err
		}
		a, err := s.Alert(s.Ctx, alert)
		return s.show(a.Review, err, func() { s.say("Alert %s: %s", alert, reviewWords(a.Review)) })
	})
	cmd.Flags().StringVar(&verdict, "verdict", "", "one of: "+strings.Join(api.Verdicts(), ", "))
	cmd.Flags().StringVar(&note, "note", "", "`words` for whoever looks next")
	cmd.Flags().BoolVar(&hold, "hold", false, "keep it whatever the retention; --hold=false ends that")
	return cmd
}
