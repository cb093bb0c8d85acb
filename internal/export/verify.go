package export

import (
	"context"
	"crypto/x509"
	"runtime"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// Check opens an export of any kind, zipped or not, and verifies it. Given a fleet's certificate, it also
// checks that the fleet's headquarters has signed every byte of it, and that nothing has been added.
func Check(ctx context.Context, name string, authority *x509.Certificate) (*Report, error) {
	f, err := openPath(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.verify(ctx, authority)
}

func (f *folder) verify(ctx context.Context, authority *x509.Certificate) (*Report, error) {
	if f.isCase {
		return verifyCase(ctx, f, authority)
	}
	e, err := exportIn(f)
	if err != nil {
		return nil, err
	}
	return e.verify(ctx, authority)
}

// checkWrapping looks for added files and, unless the authority is nil, checks the signatures.
func (f *folder) checkWrapping(r *Report, authority *x509.Certificate) {
	if authority != nil {
		f.checkOrigin(r, authority)
	}
	f.findStrangers(r, authority != nil)
}

// Verify checks that:
//   - every file has its checksum, and every view is what the exact samples give;
//   - the streams are those that the rule asks for, with no gap but the declared ones;
//   - every derived sample follows from the export's own samples, and matches its seal.
//
// It fails only if ctx ends.
func (e *Export) Verify(ctx context.Context) (*Report, error) { return e.verify(ctx, nil) }

func (e *Export) verify(ctx context.Context, authority *x509.Certificate) (*Report, error) {
	named, _ := e.Catalog() // Damage is reported below.
	r := &Report{Subject: e.headline(), State: e.State, Status: e.Status(), Manifest: e.Sum, Files: len(e.Files), Notes: e.remarks(named), Problems: []string{}}
	cores := fair.Alone(runtime.GOMAXPROCS(0))
	if e.State != e.state() {
		r.problem("the manifest says %s, but what it lists is %s", e.State, e.state())
	}
	e.checkWrapping(r, authority)
	if areWhole, err := e.checkFiles(ctx, r, e.Files); !areWhole {
		return r, err
	}

	cat, err := e.Catalog()
	var causes *causeCheck
	if err == nil {
		causes, err = e.checkScope(r, cat)
	}
	if err != nil {
		r.problem("%s", err)
		return r, nil
	}
	type checked struct {
		*sheet
		Report
	}
	err = inOrder(ctx, cores, len(e.Tables), func(i int) (c checked, err error) {
		if c.sheet, err = e.sheet(&e.Tables[i]); err != nil {
			c.problem("%s", err)
			return c, nil
		}
		e.checkView(&c.Report, c.sheet)
		for i := range c.tracks {
			c.tracks[i].checkContiguous(&c.Report, cat)
		}
		return c, nil
	}, func(c checked) error {
		r.Problems = append(r.Problems, c.Problems...)
		for i := 0; c.sheet != nil && i < len(c.tracks); i++ {
			r.Streams, r.Samples = r.Streams+1, r.Samples+c.tracks[i].Samples
			causes.offer(c.tracks[i])
		}
		return nil
	})
	if err != nil {
		return r, err
	}
	if err := causes.check(r); err != nil {
		r.problem("the rule can't be recomputed: %s", err)
	}
	return r, nil
}

// checkScope compares the streams with those that the rule, or the snapshot's list, asks for.
func (e *Export) checkScope(r *Report, cat *catalog.Catalog) (causes *causeCheck, err error) {
	defer recovered(&err)
	scope := &assemble.Scope{Catalog: cat}
	if e.Picture != nil && e.Picture.Alert.ByHand == nil {
		if causes, err = newCauseCheck(r, e, cat); err != nil {
			return nil, err
		}
		scope = causes.Scope
	} else {
		for _, p := range e.contents().Raw {
			part := plan.Part{Farm: p.Farm, Turbines: p.Turbines, Span: spanOf(p.Span)}
			for _, kind := range p.Kinds {
				part.Kinds = append(part.Kinds, sample.KindID(kind))
			}
			scope.Parts = append(scope.Parts, part)
		}
	}
	found := map[api.Stream]Stream{}
	for _, table := range e.Tables {
		for _, s := range table.Streams {
			if _, twice := found[s.ID]; twice {
				r.problem("the manifest lists %s twice", s.ID)
			}
			if s.Samples = 0; s.ID.Step == 0 || causes == nil {
				found[s.ID] = s
			}
		}
	}
	expected := assemble.Open(scope, nil, assemble.Findings{})
	for _, stream := range expected.Streams() {
		want := describe(expected, stream)
		switch got, ok := found[want.ID]; {
		case !ok && !e.Filtered:
			r.problem("%s (%s) belongs to the snapshot, and is not in the export", want.ID, want.Name)
		case ok && got != want:
			r.problem("the name, unit or span of %s is not what the catalogue and the rule give", want.ID)
		}
		delete(found, want.ID)
	}
	if len(found) > 0 {
		r.problem("the export has %s that the snapshot does not", api.Count(len(found), "stream"))
	}
	return causes, nil
}

func (e *Export) checkView(r *Report, s *sheet) {
	b := &bundle{sumsOnly: true}
	if !slices.Equal(views[e.Options.Format](b, s), s.Changes) {
		r.problem("the manifest does not declare how %s was resampled", s.Name)
	}
	for _, made := range b.entries {
		if e.listed[made.Name] != made.File {
			r.problem("%s does not agree with the exact samples in %s", made.Name, s.exactFile())
		}
	}
}

// checkContiguous reports the first break in a raw stream that is not declared: a jump
// in its sequence numbers, or a silence at either end or beside a declared gap.
//
// It shares only a limit with package picture, which found the gaps, and is more patient:
// it sees nothing beyond the stream's span.
func (t *track) checkContiguous(r *Report, cat *catalog.Catalog) {
	if t.ID.Step > 0 {
		return // Recomputing them shows more.
	}
	patience := t.patience(cat)
	silent := func(span sample.Span) bool {
		for _, bare := range t.gaps.Holes(span) {
			if bare.Len() >= patience {
				r.problem("%s (%s) has no samples for %s after %s, and no gap is declared", t.ID, t.Name, time.Duration(bare.Len()).Round(time.Microsecond), api.Time(bare.From))
				return true
			}
		}
		return false
	}
	last, first := point{Point: sample.Point{Time: sample.Time(t.After)}}, true
	for p := range t.all() {
		between := sample.Span{From: last.Time, To: p.Time}
		if first || !p.follows(&last) {
			if !first && !t.gaps.Meets(between) {
				r.problem("%s (%s) jumps from sample %d to %d at %s, and no gap is declared", t.ID, t.Name, last.Seq, p.Seq, api.Time(p.Time))
				return
			}
			if between.To--; silent(between) {
				return
			}
		}
		last, first = *p, false
	}
	silent(sample.Span{From: last.Time, To: sample.Time(t.Through)})
}

func (p *point) follows(last *point) bool {
	return p.restates(last) || p.Incarnation == last.Incarnation && p.Seq == last.Seq+1
}

// patience is the shortest silence that proves a sample to be missing: one spacing if
// the times are exactly regular, and otherwise three of the longest.
func (t *track) patience(cat *catalog.Catalog) sample.Time {
	kind := sample.KindID(t.ID.Kind)
	if cat.Kinds[kind].OnChange {
		return assemble.RestateWithin + 1
	}
	var last point
	shortest, longest, spacings := sample.Forever, sample.Time(0), 0
	for p := range t.all() {
		if last.Time != 0 && p.follows(&last) {
			shortest, longest, spacings = min(shortest, p.Time-last.Time), max(longest, p.Time-last.Time), spacings+1
		}
		last = *p
	}
	if shortest == longest && spacings >= 10 && len(t.gaps) == 0 {
		return longest
	}
	return 3 * max(longest, sample.Time(float64(sample.Second)/cat.Hz(cat.Farm(t.ID.Farm).Turbine(t.ID.Turbine), kind)))
}
