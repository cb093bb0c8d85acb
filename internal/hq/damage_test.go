package hq_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// damage spoils the first piece that a machine stored, and returns a function that puts it right.
func (r *rig) damage(m *machine) (mend func()) {
	paths, _ := m.disk.Files("/data/archive/packs")
	f, err := m.disk.OpenReadWrite(paths[0], vfs.WriteCategoryUnspecified)
	r.check(err)
	r.Cleanup(func() { _ = f.Close() })
	good, err := io.ReadAll(io.NewSectionReader(f, 0, 64))
	r.check(err)
	write := func(data []byte) {
		_, err := f.WriteAt(data, 0)
		r.check(err)
	}
	write(make([]byte, len(good)))
	return func() { write(good) }
}

func TestADamagedCauseMakesATruePartialRecord(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			inBubble(t, machines, 1, func(r *rig) {
				scope, f := r.alert(r.rule(gearboxRule), 1, 2, sample.Now()), r.connected(1)
				hurt := sample.Span{From: scope.Alert.Time, To: scope.Alert.Time + 5*sample.Second}
				middle := r.pieces(scope, 1, hurt)
				f.send(records.Up{Pieces: slices.Concat(middle, r.pieces(scope, 1, through(hurt.From)), r.pieces(scope, 1, after(hurt.To)))})
				time.Sleep(time.Second)
				var mend func()
				for _, m := range r.machines {
					mend = r.damage(m)
				}
				f.seal(scope, scope.Window.To)
				f.awaitVerdict(scope, records.Partial, 1, 12*time.Second)
				first := r.picture(r.any(), scope, 1)
				if m := first.Missing[0]; reasons(first) != "cause_missing damaged_at_hq" || len(first.Missing) != 2 ||
					m.Place().Group != middle[0].Group || m.Span != hurt || !m.Open || !strings.Contains(first.Missing[1].Detail, "damaged") {
					r.Fatalf("missing %+v", first.Missing)
				}
				count := r.served(first)
				f.wait(10 * time.Minute)
				f.awaitVerdict(scope, records.Partial, 1, 0)

				mend()
				f.awaitVerdict(scope, records.Complete, 2, 62*time.Second)
				if again, whole := r.served(r.picture(r.any(), scope, 1)), r.served(r.picture(r.any(), scope, 2)); again != count || whole <= count {
					r.Errorf("revision 1 had %d samples and now has %d, and revision 2 has %d", count, again, whole)
				}
			})
		})
	}
}

func TestLaterDamageIsAnErrorAndNeverAShorterSnapshot(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 2, sample.Now()), r.connected(1)
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		r.damage(r.any())
		if _, err := r.picture(r.any(), scope, 1).Runs(scope.Groups()[0].Place); !errors.Is(err, assemble.ErrDamaged) {
			r.Errorf("reading it gave %v", err)
		}
	})
}

func TestAnAlertWithNoSamplesAtAllGetsItsRecord(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(gearboxRule), 1, 2, sample.Now()), r.connected(1)
		f.raise(scope)
		f.awaitVerdict(scope, records.Partial, 1, 297*time.Second)
		if p := r.picture(r.any(), scope, 1); reasons(p) != "marker_not_arrived not_arrived" && reasons(p) != "farm_unreachable marker_not_arrived" || r.served(p) != 0 {
			r.Errorf("missing %+v", p.Missing)
		}
	})
}

// On a slow disk, each recomputing of the steps ends after more of their causes have come.
func TestTricklingCausesDoNotHoldUpTheRecord(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(gearboxRule), 1, 2, sample.Now()), r.connected(1)
		f.seal(scope, scope.Window.To)
		f.wait(280 * time.Second)
		r.any().disk.Slow(1100 * time.Millisecond)
		span := through(scope.Window.From)
		for range 150 {
			f.post(records.Up{Pieces: r.pieces(scope, 1, span)[:1]})
			span = sample.Span{From: span.To, To: span.To + 300*sample.Millisecond}
			if time.Sleep(200 * time.Millisecond); f.verdict(scope).Revision > 0 {
				break
			}
		}
		r.any().disk.Slow(0)
		f.awaitVerdict(scope, records.Partial, 1, 0)
		if late := sample.Now() - scope.Alert.Time - 5*sample.Minute; late > 0 {
			r.Errorf("the record came %.1f s late", late.Seconds())
		}
		p := r.picture(r.any(), scope, 1)
		r.served(p)
		raw := slices.IndexFunc(p.Missing, func(m assemble.Missing) bool { return m.Place() == scope.Groups()[0].Place })
		if p.Missing[raw].Span.From <= scope.Window.From {
			r.Errorf("the record has none of what came: %+v", p.Missing)
		}
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestManyRecordsThatFallDueTogetherAreOnTime(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f, start := r.rule(oilRule), r.connected(1), sample.Now()
		var scopes []*assemble.Scope
		for i := range 12_000 {
			scopes = append(scopes, r.alert(rule, 1, 1, start-sample.Time(i)))
		}
		f.raise(scopes...)
		f.wait(285 * time.Second)
		f.noVerdict(scopes[0])
		r.any().disk.Slow(250 * time.Millisecond)
		time.Sleep(time.Duration(start + 299*sample.Second - sample.Now()))
		late := slices.DeleteFunc(scopes, func(s *assemble.Scope) bool { return f.verdict(s).Revision > 0 })
		if r.any().disk.Slow(0); len(late) > 0 {
			r.Errorf("%d alerts have no record", len(late))
		}
	})
}
