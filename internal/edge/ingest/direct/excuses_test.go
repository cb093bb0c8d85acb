package direct

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) isDoorMarked(at sample.Time) bool {
	got := f.Read(1, door, sample.Span{From: at - 1, To: at})
	return len(got.Holes) > 0 || slices.ContainsFunc(got.Caveats, func(c records.Caveat) bool { return c.Unsure != "" })
}

// The other edge is starved: it answers, and its writes wait. Then it is gone with its disk.
func TestAMissIsMarkedIfTheOnlyEdgeThatReadItsTimeNeverKeepsThat(t *testing.T) {
	for name, miss := range map[string]func(*edge) (at sample.Time){
		"a poll": func(e *edge) sample.Time {
			e.missesAt.Store(int64(sample.Now() + 5*step))
			return sample.Time(e.missesAt.Load())
		},
		"a pause": func(e *edge) sample.Time {
			e.seesPauses.Store(true)
			e.starved.Store(true)
			time.AfterFunc(3500*time.Millisecond, func() { e.starved.Store(false) })
			return sample.Now() + 2*sample.Second
		},
		"a refusal": func(e *edge) sample.Time {
			e.limited.Store(true)
			return sample.Now() + 2*sample.Second
		},
	} {
		for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
			t.Run(name+" of "+names[0], func(t *testing.T) {
				onBothServers(t, func(f *farm) {
					f.edges[names[1]].mute.Store(true)
					missed := miss(f.edges[names[0]])
					time.Sleep(6 * time.Second)
					f.unheard.Store(f.edges[names[1]])
					f.kill(names[1])
					f.place(names[0], "")
					if time.Sleep(20 * time.Second); !f.isDoorMarked(missed) {
						f.t.Error("the door is known, though nothing is left of any reading of that time")
					}
					if name != "a refusal" && f.isDoorMarked(sample.Now()-5*sample.Second) {
						f.t.Error("it is not known again")
					}
				})
			})
		}
	}
}
