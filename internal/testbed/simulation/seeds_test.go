package simulation

import (
	"cmp"
	"flag"
	"strconv"
	"strings"
	"testing"
)

// ofKinds are a few of the seeds that draw kinds of story. Those in testdata/once_failed.txt have found
// faults, and .ci/run plays them with the seeds command, so that a failure can be played again.
const ofKinds = "1000008,1000009,1000011,1000017,1000020,1000025,1000027,1000030"

var seeds = flag.String("seeds", ofKinds, "the seeds to run, such as 17,40-50")

var kinds = flag.String("draw", "", "the kinds of story that seeds from 1,000,000 on may draw, such as batch,clocks,edits; the default is all")

func TestSeeds(t *testing.T) {
	allowed, err := parseKinds(*kinds)
	if err != nil {
		t.Fatal(err)
	}
	for part := range strings.SplitSeq(*seeds, ",") {
		from, to, _ := strings.Cut(part, "-")
		first, err1 := strconv.ParseUint(from, 10, 64)
		last, err2 := strconv.ParseUint(cmp.Or(to, from), 10, 64)
		if err1 != nil || err2 != nil {
			t.Fatalf("-seeds has %q, which is not a seed or a range of them", part)
		}
		for seed := first; seed <= last; seed++ {
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { playSeed(t, seed, allowed) })
		}
	}
}

// playSeed goes by the seed's range.
func playSeed(t *testing.T, seed uint64, allowed []kind) {
	switch seed - seed%1_000_000 {
	case firstOfEvents:
		playEvents(t, seed, allowed)
	case firstOfSettings, firstOfCalmSettings:
		playSettings(t, seed, allowed)
	case firstOfBridges, firstOfFixedAliases:
		playBridges(t, seed, allowed)
	case firstOfCourses:
		playCourses(t, seed, allowed)
	case firstOfOffsets:
		playOffset(t, seed)
	case firstOfHolds:
		playHolds(t, seed)
	case firstOfCatchUps:
		playCatchUp(t, seed)
	case firstOfStalls:
		playStall(t, seed)
	case firstOfImports:
		playImports(t, seed, allowed)
	case firstOfLaggingNodes:
		playLaggingNode(t, seed)
	case firstOfTurbines, firstOfLastReads:
		playReading(t, seed)
	case firstOfBusyReaders:
		playBusyReaders(t, seed)
	case firstOfStrangers:
		playStrangers(t, seed, allowed)
	case firstOfPaces:
		playPaces(t, seed, allowed)
	case firstOfGarbled:
		playGarbled(t, seed, nil)
	default:
		play(t, draw(seed, allowed), nil, nil)
	}
}

// These seeds found faults while they drew only some kinds of story.
func TestSeedsOfFieldGateways(t *testing.T) { playFieldSeeds(t, 1200037, 1200053, 1200373) }

func playFieldSeeds(t *testing.T, seeds ...uint64) {
	allowed, err := parseKinds("field,gateways,stamps,switches,backlogs,clocks,quality,sources,power")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { play(t, draw(seed, allowed), nil, nil) })
	}
}

func TestSeedsOfBatchSwitches(t *testing.T) {
	allowed, err := parseKinds("batch,clocks,backlogs,sources,switches")
	if err != nil {
		t.Fatal(err)
	}
	play(t, draw(41000428, allowed), nil, nil)
}
