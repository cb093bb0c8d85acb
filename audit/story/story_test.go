package story

import (
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/audit/record"
)

func TestASeedFixesItsStory(t *testing.T) {
	draw := func(seed uint64) *Story {
		s, err := Draw(seed, "mixed", Options{})
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	if !reflect.DeepEqual(draw(1), draw(1)) || reflect.DeepEqual(draw(1).Faults, draw(2).Faults) {
		t.Error("equal seeds must give equal stories, and others other faults")
	}
}

// The checker allows no lost sample. That is fair only while a copy of everything survives.
func TestNoStoryLosesTwoDisks(t *testing.T) {
	for seed := range uint64(2000) {
		s, err := Draw(seed, "", Options{})
		if err != nil {
			t.Fatal(err)
		}
		var wiped, goneForGood []string
		for _, f := range s.Faults {
			if f.Type == record.Wipe {
				wiped = append(wiped, f.Machines...)
			}
			if f.To == 0 {
				goneForGood = append(goneForGood, f.Machines...)
			}
		}
		if lost := len(wiped) + len(goneForGood); lost > 1 {
			t.Fatalf("seed %d wipes %v, and loses %v for good", seed, wiped, goneForGood)
		}
	}
}
