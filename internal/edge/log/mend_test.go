package log

import (
	"slices"
	"testing"
)

func TestDamageStaysMendedUntilMoreIsFound(t *testing.T) {
	for name, damage := range map[string]func(r *rig, tail string) error{
		"as it opens": func(r *rig, tail string) error { return r.disk.Remove(tail) },
		"as it reads": func(r *rig, tail string) error { return r.disk.Flip(tail, 0.999) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1<<19, unlimited, func(r *rig) {
				r.stream(25)
				tails := r.files(".tail")
				restart := func(meanwhile func() error) {
					r.stop()
					if err := meanwhile(); err != nil {
						r.t.Fatal(err)
					}
					r.start(r.disk)
				}
				want := func(when string, mended bool) {
					lost := r.readAll().Lost
					if len(lost) == 0 || slices.ContainsFunc(lost, func(l Loss) bool { return l.Mended != mended }) {
						r.t.Errorf("%s, the losses are %v", when, lost)
					}
				}
				restart(func() error { return r.disk.Remove(tails[0]) })
				r.Mend(0, r.Mishaps()-1)
				want("after a census that missed a mishap", false)
				r.Mend(0, r.Mishaps())
				restart(func() error { return nil })
				want("after a census and a restart", true)
				restart(func() error { return damage(r, tails[1]) })
				want("after more damage", false)
			})
		})
	}
}
