package promise

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// checkSaved saves a minute of a site's sensors of one kind, with a change to the samples of
// one that has several, and returns what the checker says of a complete record of them.
func checkSaved(kindName string, change func([]sample.Point) []sample.Point) (found []string) {
	rec := must.Get(record.New("site", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Hour))
	rec.Ended = start.Add(2 * time.Minute)
	c := must.Get(newChecker(rec))
	g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == kindName })}
	span := sample.Span{From: sample.At(start), To: sample.At(start) + sample.Minute}

	d := newShare(api.Manifest{})
	for sensor := range c.cat.Kinds[g.kind].Count {
		points := slices.Collect(c.sensor(g.stream(sensor)).Points(span))
		for i := range points {
			points[i].Value = d.asSent(points[i].Value, c.protocol(g))
			points[i].Seq = points[0].Seq + uint64(i)
		}
		if change != nil && len(points) > 1 {
			points, change = change(points), nil
		}
		for _, p := range points {
			c.takeOwnTimes("it", d, g, &api.Run{
				Kind: sample.KindID(g.kind), First: sensor, Sensors: 1, Count: 1, Incarnation: p.Incarnation, Seq: p.Seq, Start: p.Time, Offset: p.Offset,
				Wide: true, Values: binary.LittleEndian.AppendUint64(nil, math.Float64bits(p.Value)), Quality: []byte{byte(p.Quality)},
			}, sensor, false)
		}
	}
	part := api.Part{Farm: 1, Turbines: []int{1}, Kinds: []int{g.kind}, Span: api.Span{After: api.Time(span.From), Through: api.Time(span.To)}}
	c.checkContents("it", api.Complete, c.spread([]api.Part{part}), nil, d.download, func(group) bool { return true })
	for _, v := range c.violations {
		found = append(found, v.Text)
	}
	return found
}

func TestFaultsInSensorsWithTheirOwnTimesAreCaught(t *testing.T) {
	type points = []sample.Point
	edit := func(change func(*sample.Point)) func(points) points {
		return func(p points) points {
			change(&p[1])
			return p
		}
	}
	restate := func(wrongBy float64) func(points) points {
		return func(p points) points {
			again := p[0]
			again.Time, again.Offset, again.Quality, again.Value = again.Time+1, 1, sample.Restated, again.Value+wrongBy
			return slices.Insert(p, 1, again)
		}
	}
	all := []string{"tower acceleration", "dc link voltage", "gearbox oil temp", "status bit"}
	for _, c := range []struct {
		name, says string
		kinds      []string
		change     func(points) points
	}{
		{"nothing", "", all, nil},
		{"a true restatement", "", all[3:], restate(0)},
		{"a false restatement", "restates", all[3:], restate(1)},
		{"a wrong value", "not the one sent", all, edit(func(p *sample.Point) { p.Value += 1e-6 })},
		{"a moved time", "never sent", all, edit(func(p *sample.Point) { p.Time++ })},
		{"a lost sample", "without saying so", all, func(p points) points { return slices.Delete(p, 1, 2) }},
		{"a lost first sample", "without saying so", all, func(p points) points { return p[1:] }},
		{"a lost last sample", "without saying so", all, func(p points) points { return p[:len(p)-1] }},
		{"a skipped number", "numbers", all[1:], edit(func(p *sample.Point) { p.Seq++ })},
		{"another number than the source's", "another number", all[:1], edit(func(p *sample.Point) { p.Seq++ })},
		{"a gap closed by renumbering", "numbers", all[1:3], func(p points) points {
			p[2].Seq--
			return []sample.Point{p[0], p[2]}
		}},
	} {
		for _, kind := range c.kinds {
			found := checkSaved(kind, c.change)
			if (c.says == "") != (found == nil) || !strings.Contains(strings.Join(found, "\n"), c.says) {
				t.Errorf("%s in %s: want %q, got %q", c.name, kind, c.says, found)
			}
		}
	}
}
