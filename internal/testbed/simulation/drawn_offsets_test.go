package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// In the million seeds from firstOfOffsets on, an admin corrects a slow clock after its alerts, and an edge fails while the samples move.
const firstOfOffsets = 73_000_000

func TestAnAdminsOffsetOutlastsAFault(t *testing.T) {
	for _, seed := range []uint64{firstOfOffsets, firstOfOffsets + 1} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playOffset(t, seed) })
	}
}

func playOffset(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	seconds := func(least, most int) sample.Time { return sample.Time(least+r.IntN(most-least+1)) * second }
	behind := seconds(5, 50)
	hot := behind + seconds(5, 20)
	word := hot + seconds(15, 50)
	s := slowWithASwitch([]protocol{line, mqttJSON, sparkplug}[r.IntN(3)], behind, hot)
	s.seed, s.edges = seed, 3+r.IntN(2)
	s.gateways[0].every = []sample.Time{200 * milli, second}[r.IntN(2)]
	s.add(fault{
		kind: []faultKind{kill, powerOff, pause}[r.IntN(3)], farm: 1, machine: 1 + r.IntN(s.edges),
		at: word + 20*second + sample.Time(r.IntN(4000))*milli, length: seconds(1, 20),
	})
	play(t, s, func(r *run) { r.setOffsetAt(word, time.Duration(behind), 20*second) }, func(r *run) { r.wantAsIfHotAt(hot) })
}
