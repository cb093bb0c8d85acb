package simulation

import (
	"cmp"
	"flag"
	"strconv"
	"strings"
	"testing"
)

// onceFailed are the seeds that have found a fault, in the system or in these checks.
const onceFailed = "24,34,54,94,149,215,277,597,1191,1966,2042,2121,2195,2426,2690,2693,2969,2979,3139,3284,3427,3463,4352,4973,5181,5394,5533,5638,5754,5868," +
	"10348,12003,12831,13404,14011,14906,15616,16550,17338,20584,31535,33837,34291,34547,36313,36941,38378,39753,39776,40133,41669,41861,108145,144060,145102," +
	"201013,201083,201089,201134,201256,201266,202126,202277,202331,202698,202893,210083,210090,210128,210168,210183,210255,210513,211396,211551,213050,216236," +
	"171157,551770,552051,10,1000002,1000174,1000175"

// ofKinds are a few of the seeds that draw kinds of story.
const ofKinds = "1000008,1000009,1000011,1000017,1000020,1000025,1000027,1000030"

var seeds = flag.String("seeds", onceFailed+","+ofKinds, "the seeds to run, such as 17,40-50")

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
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { play(t, draw(seed, allowed), nil, nil) })
		}
	}
}

// These seeds found faults while they drew only some kinds of story.
func TestSeedsOfFieldGateways(t *testing.T) {
	allowed, err := parseKinds("field,gateways,stamps,switches,backlogs,clocks,quality,sources,power")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{1200037, 1200053, 1200373} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { play(t, draw(seed, allowed), nil, nil) })
	}
}
