package mqtt

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// The windows of alerts from before the import still read the old id.
func TestASwitchIsKnownUnderBothItsIDsThroughABridgesMove(t *testing.T) {
	onBench(t, func(b *bench) {
		old, next := b.farm.Catalog(), catalog.Reference(1, 2)
		heir := old.Kinds[stopCommand]
		heir.ID = sample.KindID(len(old.Kinds))
		next.Kinds = append(slices.Clone(old.Kinds), heir)
		next.Models[0].Kinds = append(slices.DeleteFunc(next.Models[0].Kinds, func(id sample.KindID) bool { return id == stopCommand }), heir.ID)
		formers := []catalog.Former{{Catalog: old, Through: sample.Now() + 100*sample.Second}}
		move := func() {
			b.bridgeMoves()
			b.inputs.Former = func() []catalog.Former { return formers }
			next.Version++ // The edge takes the former ones in with a new version.
			b.farm.SetCatalog(new(*next))
		}
		move()
		b.relay("NBIRTH", 0, false)
		b.relay("NDATA", 1, false)
		b.die(b.session)
		lost := sample.Now()
		move()
		b.relay("NDATA", 2, false)
		b.relay("NDATA", 3, false)
		b.relay("NBIRTH", 0, false)
		time.Sleep(time.Second)
		for _, id := range []sample.KindID{stopCommand, heir.ID} {
			if got := b.farm.Value(id, lost+5*sample.Second); got != "1" {
				t.Errorf("during the move, the value of kind %d is %q", id, got)
			}
		}
	})
}
