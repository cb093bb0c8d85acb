package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestDamageIsNotMendedWhereAnotherLogLacksEntriesToo(t *testing.T) {
	then := sample.Hour
	table := &route.Table{View: state.View{Edges: map[string]state.Member{"a": {Role: state.Live}, "b": {Role: state.Live}}}}
	for name, c := range map[string]struct {
		other    tally
		isMended bool
	}{
		"whole":       {tally{}, true},
		"damaged":     {tally{LoneThrough: then}, false},
		"over budget": {tally{DroppedThrough: then}, false},
		"replaced":    {tally{Disk: disk{Born: then}}, false},
	} {
		p := poll{table: table, tallies: map[string]tally{"a": {LoneThrough: then}, "b": c.other}, disks: map[string]disk{"a": {}, "b": c.other.Disk}}
		if isMended := p.pairedAfter("a") < then; isMended != c.isMended {
			t.Errorf("beside a log that is %s, mended is %t", name, isMended)
		}
	}
}
