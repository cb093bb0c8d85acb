package keep_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// The first primary logs what is new in an entry, and is cut off. The next has nothing to compare it with, and logs it whole.
func TestWhatIsLeftOfATwinsEntryHasAnIDOfItsOwn(t *testing.T) {
	story(t, func(f *farm) {
		origin := sample.Now() - sample.Second
		f.sendTwin("a", origin, 1, 10)
		time.Sleep(time.Second)
		f.world.Partition([]string{"a", "c"}, []string{"b"})
		again := f.sendTwin("c", origin, 6, 15)
		f.world.Heal()
		f.world.Partition([]string{"a"}, []string{"b", "c"})
		f.Evict("a")
		f.route("c", "b")
		time.Sleep(20 * time.Second)
		if again.acks.Load() != 1 || f.samplesOn("a") != 15 {
			t.Fatalf("it has %d acknowledgements, and the first primary has %d samples", again.acks.Load(), f.samplesOn("a"))
		}
		data := map[log.ID][]byte{}
		for _, edge := range []string{"a", "b", "c"} {
			for _, e := range f.machines[edge].Log.Read(log.Query{Turbine: 1, Kinds: sample.KindsOf(0), Span: sample.Span{To: sample.Forever}}).Entries {
				if other, isTaken := data[e.ID]; isTaken && !bytes.Equal(other, e.Data) {
					t.Errorf("two entries are named %v", e.ID)
				}
				data[e.ID] = e.Data
			}
		}
	})
}
