package main

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
	"github.com/windsnap/windsnap/client"
)

// This file takes the last answers about all but alerts and their records.

// linkedHaveEnded reports whether each linked snapshot has its last record, if the run asks for those.
func (r *run) linkedHaveEnded(ctx context.Context) bool {
	if r.office == nil {
		return true
	}
	if record.Now() < r.at(story.SlowLength) {
		return false
	}
	linked, err := r.hq.Alerts(ctx, client.AlertSearch{Linked: true})
	return err == nil && !slices.ContainsFunc(linked, func(a api.Alert) bool {
		return a.Revision == 0 || a.State == api.Partial && record.Now() < record.Time(a.Saved)+untilRevised(a.Revision)
	})
}

func (r *run) readFeatures(ctx context.Context) error {
	f := &record.Features{Deliveries: r.office.webhooks.Deliveries(), States: r.office.broker.States(), Courses: map[string]api.Course{}}
	r.office.note(func() { f.Reports, f.Case = r.office.reports, r.office.filed })
	r.record.Features = f
	storm := r.record.Rules[slices.IndexFunc(r.record.Rules, func(rule record.Rule) bool { return rule.Storm })]
	return cluster.Persist(ctx, func() (err error) {
		for _, a := range r.record.Lists[0].Alerts {
			if a.Rule == storm.ID {
				continue
			}
			if f.Courses[a.ID], err = r.hq.Course(ctx, a.ID); err != nil {
				return fmt.Errorf("read the course of %s: %w", a.ID, err)
			}
		}
		f.Linked, err = r.hq.Alerts(ctx, client.AlertSearch{Linked: true})
		return err
	})
}

// awaitSettings gives the edges five minutes to take a change, or go back, if the story has one.
func (r *run) awaitSettings(ctx context.Context) error {
	if !slices.ContainsFunc(r.story.Faults, func(f story.Fault) bool { return f.Type == record.NewSettings }) {
		return nil
	}
	isBusy := func(e api.EdgeSettings) bool { return e.State != api.SettingsCurrent && e.State != api.SettingsUndone }
	for deadline := record.Now() + 300*record.Second; record.Sleep(ctx, record.Second); {
		settings, err := r.hq.FarmSettings(ctx, 1)
		if record.Now() > deadline || err == nil && !slices.ContainsFunc(settings.Edges, isBusy) {
			r.record.Settings = &settings
			return err
		}
	}
	return ctx.Err()
}

// readEvents asks each machine of headquarters for the story's events. They are due about
// two minutes after their ten are over, and get five.
func (r *run) readEvents(ctx context.Context) error {
	const tenMinutes = 600 * record.Second
	until := r.at(story.Length)
	over := until - until%tenMinutes + tenMinutes
	if err := record.SleepUntil(ctx, over); err != nil {
		return err
	}
	search := client.EventSearch{Farm: 1, Since: api.Time(r.record.Start), Until: api.Time(until), Limit: api.MaxEvents}
	for _, m := range r.cluster.HQ {
		log, err := m.API.Events(ctx, search)
		for (err != nil || slices.ContainsFunc(log.Gaps, lacksRecord)) && record.Now() < over+tenMinutes/2 && record.Sleep(ctx, 2*record.Second) {
			log, err = m.API.Events(ctx, search)
		}
		if err != nil {
			return fmt.Errorf("read the events of %s: %w", m.Name, err)
		}
		r.record.Events = append(r.record.Events, log)
	}
	return nil
}

func lacksRecord(gap api.EventGap) bool { return gap.Reason == api.GapNoRecord }

// readCase reads the case, and has the program verify its export, and a forgery of that.
func (r *run) readCase(ctx context.Context, hq *client.API, o options) error {
	filed := &r.record.Features.Case
	var export []byte
	var certificate api.FleetCertificate
	err := cluster.Persist(ctx, func() (err error) {
		if filed.Kept, err = hq.Case(ctx, r.office.caseID); err != nil {
			return err
		}
		if certificate, err = hq.FleetCertificate(ctx); err != nil {
			return err
		}
		body, err := hq.ExportCase(ctx, r.office.caseID, client.CaseExport{})
		if err != nil {
			return err
		}
		defer body.Close()
		export, err = io.ReadAll(body)
		return err
	})
	if err != nil {
		return fmt.Errorf("export the case: %w", err)
	}
	forgery, err := forge(export)
	for name, data := range map[string][]byte{"case.zip": export, "forged.zip": forgery, "fleet.pem": []byte(certificate.PEM)} {
		err = errors.Join(err, os.WriteFile(filepath.Join(o.dir, name), data, 0o600))
	}
	if err != nil {
		return err
	}
	verify := func(name string) ([]byte, error) {
		return exec.CommandContext(ctx, o.program, "verify", filepath.Join(o.dir, name), "--certificate", filepath.Join(o.dir, "fleet.pem")).CombinedOutput()
	}
	if words, err := verify("case.zip"); err != nil {
		filed.Refusal = fmt.Sprintf("%v: %s", err, words)
	}
	_, err = verify("forged.zip")
	filed.ForgeryPassed = err == nil
	return nil
}

// forge returns a case's export with a byte added to its page.
func forge(export []byte) ([]byte, error) {
	original, err := zip.NewReader(bytes.NewReader(export), int64(len(export)))
	if err != nil {
		return nil, err
	}
	var forgery bytes.Buffer
	archive := zip.NewWriter(&forgery)
	for _, file := range original.File {
		if file.Name != "case.html" {
			err = errors.Join(err, archive.Copy(file))
			continue
		}
		page, unread := fs.ReadFile(original, file.Name)
		out, unmade := archive.Create(file.Name)
		if err := errors.Join(unread, unmade); err != nil {
			return nil, err
		}
		_, unwritten := out.Write(append(page, ' '))
		err = errors.Join(err, unwritten)
	}
	err = errors.Join(err, archive.Close())
	return forgery.Bytes(), err
}
