package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAReadIsWholeOnlyIfNoEdgesReturnCanBringMore(t *testing.T) {
	const s = sample.Second
	old, replaced := disk{Born: s}, disk{Born: 50 * s}
	damage := []log.Loss{{Kinds: sample.KindsOf(1), Span: sample.Span{From: 10 * s, To: 20 * s}, Reason: records.DiskFailed}}
	for name, c := range map[string]struct {
		disks map[string]disk
		lost  []log.Loss
		want  bool
	}{
		"one is away":                  {map[string]disk{"a": old, "b": old}, nil, true},
		"two are away":                 {map[string]disk{"a": old}, nil, false},
		"one is away, and one new":     {map[string]disk{"a": old, "b": replaced}, nil, false},
		"one is away, and one damaged": {map[string]disk{"a": old, "b": old}, damage, false},
		"two are new":                  {map[string]disk{"a": old, "b": replaced, "c": replaced}, nil, true},
	} {
		live := state.Member{Role: state.Live}
		table := &route.Table{View: state.View{Epoch: 2, Edges: map[string]state.Member{"a": live, "b": live, "c": live}}}
		table.Since = map[string]sample.Time{"a": 2 * s, "b": 2 * s, "c": 2 * s}
		if g := (Gathered{Found: log.Found{Lost: c.lost}, doubt: doubtOf(table, c.disks)}); g.IsWhole() != c.want {
			t.Errorf("%s: whole is %t", name, !c.want)
		}
	}
}
