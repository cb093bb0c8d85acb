package export

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"

	"github.com/windsnap/windsnap/api"
)

// verifyCase checks a case's files, and each of its alerts' folders as an export.
func verifyCase(ctx context.Context, f *folder, authority *x509.Certificate) (*Report, error) {
	var m CaseManifest
	if err := json.Unmarshal(f.manifest, &m); m.Version > CaseVersion {
		return nil, fmt.Errorf("the case has version %d, and needs a later windsnap", m.Version)
	} else if err != nil {
		return nil, fmt.Errorf("%s can't be used: %w", manifestFile, err)
	}
	r := &Report{Subject: m.headline(), State: api.Complete, Manifest: f.Sum, Files: len(m.Files), Notes: []string{}, Problems: []string{}}
	f.list(m.Files)
	f.checkWrapping(r, authority)
	if areWhole, err := f.checkFiles(ctx, r, m.Files); !areWhole {
		return r, err
	}
	all, complete := slices.Concat(m.Case.Alerts, m.Case.Snapshots), 0
	for _, a := range all {
		if why, isLeftOut := m.LeftOut[a.ID]; isLeftOut {
			r.note("%s has no samples here: %s.", a.ID, why)
			continue
		}
		one, err := verifyFolder(ctx, f.files, alertsFolder+a.ID)
		if ctx.Err() != nil {
			return r, ctx.Err()
		} else if err != nil {
			r.problem("%s: %s", a.ID, err)
			continue
		}
		if r.add(a.ID, one); one.State == api.Complete {
			complete++
		} else {
			r.note("%s: %s", a.ID, one.Status)
		}
	}
	for _, id := range m.Case.Gone {
		r.note("Headquarters no longer had alert %s.", id)
	}
	if m.Since != 0 || m.Until != 0 {
		r.note("The case's alerts were narrowed by time, so it may have others.")
	}
	total := len(all) + len(m.Case.Gone)
	if r.Status = fmt.Sprintf("The case has %s, and none is partial.", api.Count(total, "record")); complete < total {
		r.State, r.Status = api.Partial, fmt.Sprintf("The case is PARTIAL: of %s, %d complete.", api.Count(total, "record"), complete)
	}
	return r, nil
}

func verifyFolder(ctx context.Context, files fs.FS, name string) (*Report, error) {
	files, err := fs.Sub(files, name)
	if err != nil {
		return nil, err
	}
	e, err := OpenFS(files)
	if err != nil {
		return nil, err
	}
	return e.Verify(ctx)
}

// add takes in what was found of one part.
func (r *Report) add(name string, part *Report) {
	r.Streams, r.Samples = r.Streams+part.Streams, r.Samples+part.Samples
	r.Recomputed, r.Seals = r.Recomputed+part.Recomputed, r.Seals+part.Seals
	for _, text := range part.Notes {
		r.note("%s: %s", name, text)
	}
	for _, text := range part.Problems {
		r.problem("%s: %s", name, text)
	}
}
