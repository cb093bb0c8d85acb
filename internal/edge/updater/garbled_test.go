package updater

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/garble"
)

func garbled[T any](f *farm, request T) (odd T, ok bool) {
	f.locked(func() {
		if f.garbles != nil {
			encoded, _ := garble.Record(f.garbles, records.Marshal(request))
			ok = records.Unmarshal(encoded, &odd) == nil
		}
	})
	return odd, ok
}

// A lie may undo that upgrade. No edge may crash or choose a program that it lacks, and the next upgrade must work.
func TestGarbledRequestsSpoilNoLaterUpgrade(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onAFarm(t, func(f *farm) {
				f.locked(func() { f.garbles = rand.New(rand.NewPCG(seed, 0)) })
				f.start(good)
				time.Sleep(3 * time.Minute)
				f.locked(func() { f.garbles, f.isCutOff = nil, true }) // Messages are counted for each connection.
				time.Sleep(time.Second)
				f.locked(func() { f.isCutOff = false })
				f.start(good)
				f.awaitRelease("0.7.0")
			})
		})
	}
}
