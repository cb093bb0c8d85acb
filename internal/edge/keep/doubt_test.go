package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edge c has had a new disk at 50 s, and a's log is damaged from 10 s to 20 s.
func TestDamageCostsNoLastCopyOnceACensusHasMadeUpForANewDisk(t *testing.T) {
	const s = sample.Second
	for name, c := range map[string]struct {
		mishaps              int
		loneThrough, another sample.Time
		lost                 bool
	}{
		"the census met no damage":       {},
		"it found the damage":            {mishaps: 1, lost: true},
		"the log knew of it already":     {loneThrough: 20 * s, lost: true},
		"only older entries were lone":   {loneThrough: 5 * s},
		"another disk has been replaced": {another: 90 * s, lost: true},
	} {
		live := state.Member{Role: state.Live}
		table := &route.Table{View: state.View{Epoch: 2, Edges: map[string]state.Member{"a": live, "b": live, "c": live}}}
		table.Since = map[string]sample.Time{"a": 2 * s, "b": 2 * s, "c": 2 * s}
		disks := map[string]disk{"a": {Born: s}, "b": {Born: s}, "c": {Born: 50 * s}}
		table.Census, _ = nextCensus(&poll{table: table, disks: disks, basis: basis{Mishaps: c.mishaps}, loneThrough: c.loneThrough})
		disks["b"] = disk{Born: max(s, c.another)}
		found := log.Found{Lost: []log.Loss{{Kinds: sample.KindsOf(1), Span: sample.Span{From: 10 * s, To: 20 * s}, Reason: records.DiskFailed}}}
		g := Gathered{Found: found, logs: []oneLog{{Found: found}}, doubt: doubtOf(table, disks)}
		if missing := g.Explain(1); (len(missing) > 0) != c.lost {
			t.Errorf("%s: it lacks %v", name, missing)
		}
	}
}
