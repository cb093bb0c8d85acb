package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestARecordingPlaysAtItsOwnPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 10_000
		var file strings.Builder
		file.WriteString("time,WTUR_W,pitch angle 2,kite height\n")
		for i := range rows {
			fmt.Fprintf(&file, "%d.%02d,%d.1,3,4\n", 50+i/50, i%50*2, i)
		}
		site := ingesttest.NewFarm(t, catalog.Reference(1, 1)).Serve(1)
		p, err := client.Publish(t.Context(), client.PublishOptions{Edges: site.Addrs, Dial: site.Dial, Turbine: 1, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		played, err := Play(t.Context(), p, strings.NewReader(file.String()), sample.At(start))
		took := time.Since(start)
		if closeErr := p.Close(t.Context()); err != nil || closeErr != nil {
			t.Fatal(err, closeErr)
		}
		if played.Samples != 2*rows || !slices.Equal(played.Skipped, []string{"kite height"}) || took != 200*time.Second {
			t.Errorf("%+v in %v", played, took)
		}
		for i, point := range site.Await(1, 44, 0, rows) {
			if point.Time != sample.At(start)+sample.Time(i)*20*sample.Millisecond || fmt.Sprint(point.Value) != fmt.Sprint(i, ".1") {
				t.Fatalf("sample %d is %+v", i, point)
			}
		}
		site.Await(1, 22, 1, rows)
	})
}
