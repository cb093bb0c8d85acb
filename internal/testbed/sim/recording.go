package sim

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay/recording"
	"github.com/windsnap/windsnap/internal/sample"
)

// Played is what became of a recording.
type Played struct {
	Samples int       `json:"samples"`
	From    time.Time `json:"from"` // When its first row was, and its last.
	Through time.Time `json:"through"`
	// Skipped names the columns that the farm's catalogue has no sensor for.
	Skipped []string `json:"skipped,omitempty"`
}

// Play sends a wide CSV recording at its own pace, with its first row at start. A column
// is sent if the farm knows its name or tag.
func Play(ctx context.Context, p *client.Publisher, file io.Reader, start sample.Time) (played Played, err error) {
	// With no fleet to match, each column becomes a kind of one sensor, under its own name.
	r, err := recording.Open(file, &catalog.Catalog{}, csvfile.Options{})
	if err != nil {
		return played, err
	}
	sensors := map[sample.KindID]client.SensorSet{}
	for _, k := range r.Catalog.Kinds {
		if s, err := p.Sensors(k.Name); err == nil && s.Count == 1 {
			sensors[k.ID] = s
		} else {
			played.Skipped = append(played.Skipped, k.Name)
		}
	}
	if len(sensors) == 0 {
		return played, errors.New("no column is named as one of the turbine's sensors, or by its tag")
	}
	r.Select(func(kind sample.KindID) bool { _, ok := sensors[kind]; return ok })

	shift, end := start-r.Start, start
	played.From = start.UTC()
	for {
		batch, err := r.Next()
		if errors.Is(err, io.EOF) {
			return played, nil
		} else if err != nil {
			return played, err
		}
		for runs := slices.Clone(batch.Runs); ; end += BatchEvery {
			select {
			case <-ctx.Done():
				return played, ctx.Err()
			case <-time.After(time.Duration(end - sample.Now())):
			}
			for i := range runs {
				run := &runs[i]
				due := run.RowsThrough(end - shift)
				for row := range due {
					quality, value := client.GoodSample, run.Value(row, 0)
					if math.IsNaN(value) {
						quality = client.BadSample
					}
					if err := p.AddWithQuality(sensors[run.Kind], (run.Time(row) + shift).UTC(), quality, value); err != nil {
						return played, err
					}
				}
				*run, played.Samples = run.Rows(due, run.Count), played.Samples+due
			}
			if last := batch.Rows[len(batch.Rows)-1].Time + shift; last <= end {
				played.Through = last.UTC()
				break // The next rows may belong to this batch too.
			}
			if err := p.Flush(end.UTC()); err != nil {
				return played, err
			}
		}
	}
}
