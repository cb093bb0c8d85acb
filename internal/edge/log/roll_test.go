package log

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASegmentThatHasGoneIsMissed(t *testing.T) {
	for name, harm := range map[string]func(r *rig) error{
		"deleted": func(r *rig) error { return r.disk.Remove(r.files(".tail")[1]) },
		"emptied, with a damaged index": func(r *rig) error {
			return errors.Join(r.writeFile(path.Base(r.files(".tail")[1]), nil), r.disk.Flip(r.files(".index")[1], 0.02))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 0, unlimited, func(r *rig) {
				entries := r.stream(15)
				backlog := r.entry(Batch, 0, 1, allKinds, sample.Span{From: sample.Now() - sample.Hour, To: sample.Now() - sample.Hour + sample.Second})
				r.put(backlog)
				entries = append(append(entries, backlog), r.stream(25)...)
				r.stop()
				if err := harm(r); err != nil {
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
		if err := r.disk.Flip(r.files(".tail")[0], 0.999); err != nil {
			t.Fatal(err)
		}
		time.Sleep(firstScrub)
		lacks := slices.DeleteFunc(r.Holds(entries).Lacks, func(kinds sample.Kinds) bool { return kinds == "" })
		if r.Mishaps() != 1 || len(lacks) == 0 {
			t.Fatalf("it has had %d mishaps, and lacks %d entries", r.Mishaps(), len(lacks))
		}
	})
}

func TestAnIndexIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(r *rig, index string) error{
		"deleted": func(r *rig, index string) error { return r.disk.Remove(index) },
		"damaged": func(r *rig, index string) error { return r.disk.Flip(index, 0.02) },
		"emptied": func(r *rig, index string) error { return r.writeFile(path.Base(index), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 0, unlimited, func(r *rig) {
				entries := r.stream(35)
				r.stop()
				index := r.files(".index")[1]
				if err := harm(r, index); err != nil {
					t.Fatal(err)
				}
				r.start(r.disk)
				time.Sleep(2 * recent)
				r.wantWhole(entries)
				if !slices.Contains(r.files(".index"), index) || r.readAll().Lost != nil {
					t.Fatal("it is still gone, or something is said to be lost")
				}
			})
		})
	}
}

// Version 1 packed each full tail into a block of round 0, which is laid out as a remnant is.
func TestABlockOfAWholeTailIsReadAndThenSifted(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		entries := r.stream(10)
		r.siftAndKeepAll()
		r.stop()
		block := r.files(".block")[0]
		if err := r.disk.Rename(block, strings.Replace(block, "-1.block", "-0.block", 1)); err != nil {
			t.Fatal(err)
		}
		r.start(r.disk)
		if r.wantWhole(append(entries, r.stream(15)...)); r.Usage().Pinned != 0 {
			t.Fatal("it is taken for a remnant")
		}
		r.siftAndKeepAll()
		if r.wantWhole(entries); len(r.files("-0.block")) > 0 {
			t.Fatal("it has outlasted its budget")
		}
	})
}
