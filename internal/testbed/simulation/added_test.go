package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// The new sensor never sends. A first snapshot has already brought some of the time before the import.
func TestASensorThatARaisedCountAddsIsNotSilentBeforeThat(t *testing.T) {
	for name, p := range map[string]protocol{"batch": batch, "line": line} {
		t.Run(name, func(t *testing.T) {
			const kind = "gearbox bearing temp"
			s := small(everything)
			s.turbines, s.gateways = 1, []habit{{protocol: p, components: slices.Clone(components)}}
			play(t, s, nil, func(r *run) {
				r.ask(0, api.SnapshotRequest{Sensors: kind, BeforeSeconds: new(5.0), AfterSeconds: new(1.0)})
				r.sleepUntil(r.now() + 10*second)
				cat, err := r.groups[0].api.Catalog(r.ctx)
				r.check(err)
				cat.Kinds[cat.Names().Find(kind)[0].Kind].Count++
				_, err = r.groups[0].api.SetCatalog(r.ctx, cat)
				r.check(err)
				imported := r.origin + r.now()
				r.sleepUntil(r.now() + 10*second)
				asked := r.ask(0, api.SnapshotRequest{Sensors: kind, BeforeSeconds: new(25.0), AfterSeconds: new(1.0)})
				r.sleepUntil(r.now() + 30*second)
				before, after := sample.Span{From: imported - 14*second, To: imported}, sample.Span{From: imported + 3*second, To: imported + 10*second}
				reasons := r.reasonsOf(asked)
				if !reasons["not_in_catalogue"].Covers(before) || reasons["source_silent"].Meets(before) || !reasons["source_silent"].Covers(after) {
					r.Errorf("with an import at %v, it lacks %v", imported, reasons)
				}
				for _, m := range r.picture(asked).Missing {
					if m.Count != 1 {
						r.Errorf("it lacks %+v", m)
					}
				}
			})
		})
	}
}

// Headquarters has every piece of the second snapshot from before the import.
func TestASensorThatIsAddedLaterIsNotSilentInAnEarlierTime(t *testing.T) {
	const kind = "gearbox bearing temp"
	s := small(everything)
	s.turbines = 1
	play(t, s, nil, func(r *run) {
		request := api.SnapshotRequest{Sensors: kind, At: api.Time(r.origin + r.now()), BeforeSeconds: new(5.0), AfterSeconds: new(1.0)}
		r.ask(0, request)
		r.sleepUntil(r.now() + 10*second)
		cat, err := r.groups[0].api.Catalog(r.ctx)
		r.check(err)
		cat.Kinds[cat.Names().Find(kind)[0].Kind].Count++
		_, err = r.groups[0].api.SetCatalog(r.ctx, cat)
		r.check(err)
		r.sleepUntil(r.now() + 10*second)
		request.BeforeSeconds = new(4.0)
		asked := r.ask(0, request)
		r.sleepUntil(r.now() + 30*second)
		if reasons := r.reasonsOf(asked); len(reasons) != 1 || reasons["not_in_catalogue"] == nil {
			r.Errorf("it lacks %v", reasons)
		}
	})
}
