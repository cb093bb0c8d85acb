package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// checking raises an alert that is Checking, and returns its pieces.
func (f *farm) checking() (*assemble.Scope, []records.Piece) {
	scope := f.r.alert(f.r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
	scope.Alert.Checking = true
	f.raise(scope)
	return scope, f.r.pieces(scope, 1, always)
}

func checked(scope *assemble.Scope, rev int, after ...uint64) records.Up {
	return records.Up{After: after, Checked: &records.Checked{Alert: scope.Alert.ID(), Rev: rev}}
}

func checkOf(p records.Piece, after ...uint64) records.Up {
	marks := marksOf([]records.Piece{p}, 1)
	return records.Up{After: after, Marks: marks, Check: &records.Check{Group: p.Group, Span: p.Span, Digest: marks[0].Digest}}
}

func (f *farm) awaitDiffers(n uint64) {
	f.awaitDown("the answer that it differs", func(d *records.Down) bool { return slices.Contains(d.Differs, n) })
}

func TestAWordThatAnAlertIsCheckedWaitsForWhatItFollows(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		f := r.connected(1)
		scope, pieces := f.checking()
		f.ship(0, pieces...)
		f.post(checked(scope, 0, f.sent+2))
		f.wait(10 * time.Second)
		f.noVerdict(scope)
		f.post(checkOf(pieces[0]))
		f.awaitVerdict(scope, records.Complete, 1, promptly)
	})
}

func TestWhatFollowsACheckThatDiffersDiffersToo(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.connected(1)
		scope, pieces := f.checking()
		f.ship(0, pieces...)
		changed, _ := r.causes(scope, scope.Window.To-sample.Second)
		first := f.post(checkOf(changed))
		f.awaitDiffers(f.post(checkOf(pieces[0], first)))
		f.awaitDiffers(f.post(checked(scope, 0, first)))
		f.wait(10 * time.Second)
		f.noVerdict(scope)
	})
}

func TestAWordThatAnAlertIsCheckedLapses(t *testing.T) {
	for name, lapse := range map[string]func(*farm, *assemble.Scope){
		"with a later Rev":      func(f *farm, scope *assemble.Scope) { scope.Alert.Rev++; f.raise(scope) },
		"with its connection":   func(f *farm, _ *assemble.Scope) { f.connect(f.r.any(), records.Hello{}) },
		"when it is taken back": func(f *farm, scope *assemble.Scope) { f.send(checked(scope, records.NoRev)) },
		"when it is overtaken": func(f *farm, scope *assemble.Scope) {
			overtaken := f.post(checked(scope, 0, f.sent+2))
			f.send(checked(scope, records.NoRev))
			f.r.await("its answer", promptly, func() bool { return f.isSaved(overtaken) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				f := r.connected(1)
				scope, pieces := f.checking()
				f.send(checked(scope, 0))
				lapse(f, scope)
				f.ship(0, pieces...)
				f.wait(10 * time.Second)
				f.noVerdict(scope)
			})
		})
	}
}

func TestAWelcomeIsEarlyOnlyForAFarmThatKnowsOfThat(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.farm(1)
		if f.connect(r.any(), records.Hello{}).IsEarly || !f.connect(r.any(), records.Hello{TakesEarly: true}).IsEarly {
			r.Error("it is not")
		}
		f.awaitDown("the word that follows it", func(d *records.Down) bool { return d.Reopened })
	})
}
