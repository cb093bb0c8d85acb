package log

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestABlockThatHasGoneIsMissed(t *testing.T) {
	for name, harm := range map[string]func(r *rig, path string) error{
		"deleted":       func(r *rig, path string) error { return r.disk.Remove(path) },
		"damaged index": func(r *rig, path string) error { return r.disk.Flip(path, 0.02) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 0, unlimited, func(r *rig) {
				entries := r.stream(15)
				backlog := r.entry(Batch, 0, 1, allKinds, sample.Span{From: sample.Now() - sample.Hour, To: sample.Now() - sample.Hour + sample.Second})
				r.put(backlog)
				entries = append(append(entries, backlog), r.stream(25)...)
				r.stop()
				if err := harm(r, r.files(".block")[1]); err != nil {
					t.Fatal(err)
				}
				r.start(r.disk)
				r.wantDamageTold(entries)
				if has(r.readAll().Entries, backlog, 1) || !slices.Contains(r.Usage().Problems, records.DiskFailed) {
					t.Fatal("the backlog is there, or health is content")
				}
			})
		})
	}
}

func TestDamageToTheLastCommitBeforeAStopIsNoTornWrite(t *testing.T) {
	for _, fraction := range []float64{0.87, 0.99} {
		inBubble(t, unlimited, unlimited, func(r *rig) {
			entries := r.stream(5)
			time.Sleep(2 * beat)
			r.stop()
			if err := r.disk.Flip(r.files(".tail")[0], fraction); err != nil {
				t.Fatal(err)
			}
			r.start(r.disk)
			r.wantDamageTold(entries)
		})
	}
}

func TestAScrubFindsDamageAndTheLogThenDeniesTheEntry(t *testing.T) {
	inBubble(t, 1<<18, unlimited, func(r *rig) {
		entries := r.stream(15)
		if err := r.disk.Flip(r.files(".block")[0], 0.4); err != nil {
			t.Fatal(err)
		}
		time.Sleep(firstScrub)
		lacks := slices.DeleteFunc(r.Holds(entries).Lacks, func(kinds sample.Kinds) bool { return kinds == "" })
		if r.Mishaps() != 1 || len(lacks) == 0 {
			t.Fatalf("it has had %d mishaps, and lacks %d entries", r.Mishaps(), len(lacks))
		}
	})
}
