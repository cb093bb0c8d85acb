package influx

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestEachUnknownTagIsRemembered(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		post := poster(t, port, port.Client)
		for range 2 {
			post("/write?p="+ingesttest.Token, []byte("s,turbine=1 power=1,Oil=2,Fan=3\ns,turbine=2 Pump=1\ns,turbine=9 power=1"))
		}
		got := map[string]int{}
		for _, r := range port.Counters.Refusals(1) {
			got[r.Reason+" "+r.Tag] = r.Count
		}
		if want := (map[string]int{"unknown_sensor Oil": 2, "unknown_sensor Fan": 2, "forbidden ": 2}); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestEndlessUnknownTagsAreBounded(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		post := poster(t, port, port.Client)
		for write := range 10 {
			var lines strings.Builder
			for tag := range 300 {
				fmt.Fprintf(&lines, "s,turbine=1 tag%d_%d%s=1\n", write, tag, strings.Repeat("x", 200))
			}
			post("/write?p="+ingesttest.Token, []byte(lines.String()))
		}
		list := port.Counters.Refusals(1)
		if len(list) != 2000 {
			t.Errorf("%d are remembered", len(list))
		}
		for _, r := range list {
			if len(r.Tag) > 100 {
				t.Fatalf("a tag has %d bytes", len(r.Tag))
			}
		}
	})
}
