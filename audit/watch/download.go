package watch

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/client"
)

// stormShare is how many of a storm's alerts there are for each that is downloaded.
const stormShare = 250

// Library downloads every revision of the alerts that it is told of. It is for one goroutine.
type Library struct {
	Downloads []*record.Download

	stormRule int
	revisions map[string]int // The last that is wanted of each alert.
	narrowTo  map[string][]string
}

// NewLibrary returns an empty library.
func NewLibrary(rules []record.Rule) *Library {
	storm := slices.IndexFunc(rules, func(r record.Rule) bool { return r.Storm })
	return &Library{stormRule: rules[storm].ID, revisions: map[string]int{}, narrowTo: map[string][]string{}}
}

// Want queues an alert's revisions. Of a storm it takes a share, and only each one's own sensor.
func (l *Library) Want(a record.Alert) {
	inStorm := a.Rule == l.stormRule
	if inStorm && a.Sensor%stormShare != 1 {
		return
	}
	if inStorm {
		l.narrowTo[a.ID] = []string{api.Stream{Farm: 1, Key: a.Key}.String()}
	}
	for l.revisions[a.ID] < a.Revision {
		l.revisions[a.ID]++
		l.Downloads = append(l.Downloads, &record.Download{Alert: a.ID, Revision: l.revisions[a.ID], Narrowed: inStorm})
	}
}

// Keep downloads what the feeds show as saved, soon after they do, until ctx ends.
func (l *Library) Keep(ctx context.Context, hq *client.API, feeds *Feeds) {
	read := 0
	for record.Sleep(ctx, record.Second) {
		sightings, _ := feeds.Seen()
		for _, s := range sightings[read:] {
			l.Want(s.Alert)
		}
		read = len(sightings)
		l.Fetch(ctx, hq)
	}
}

// Fetch tries once for each download that it still lacks.
func (l *Library) Fetch(ctx context.Context, hq *client.API) {
	for _, d := range l.Downloads {
		if d.Digest == "" {
			*d = l.download(ctx, hq, d)
		}
	}
}

// FetchAgain repeats every download, after the crash.
func (l *Library) FetchAgain(ctx context.Context, hq *client.API) {
	for _, d := range l.Downloads {
		again := l.download(ctx, hq, d)
		d.DigestAfterCrash = again.Digest + again.Error
	}
}

func (l *Library) download(ctx context.Context, hq *client.API, want *record.Download) record.Download {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	d := record.Download{Alert: want.Alert, Revision: want.Revision, Narrowed: want.Narrowed}
	if err := read(ctx, hq, &d, l.narrowTo[d.Alert]); err != nil {
		d.Error = err.Error()
	}
	return d
}

func read(ctx context.Context, hq *client.API, d *record.Download, only []string) error {
	body, err := hq.Download(ctx, client.SampleRequest{Alert: d.Alert, Revision: d.Revision, Streams: only})
	if err != nil {
		return err
	}
	defer body.Close()
	streams := map[api.Stream][]record.Sample{}
	err = body.Each(func(s *api.Sample) error {
		streams[s.Stream] = append(streams[s.Stream], record.Sample{
			Incarnation: s.Incarnation, Seq: s.Seq, Source: record.Time(s.Source), Offset: record.Time(s.Offset),
			Value: s.Value, Quality: s.Quality, Consumed: slices.Clone(s.Consumed),
		})
		return nil
	})
	if err != nil {
		return err
	}
	d.Picture = *body.Manifest.Picture
	byName := func(a, b api.Stream) int { return strings.Compare(a.String(), b.String()) }
	for _, name := range slices.SortedFunc(maps.Keys(streams), byName) {
		d.Streams = append(d.Streams, record.Stream{Name: name, Samples: streams[name]})
	}
	hash := sha256.New()
	if err := json.NewEncoder(hash).Encode([]any{d.Picture.Alert.State, d.Picture.Window, d.Picture.Missing, d.Streams}); err != nil {
		return err
	}
	d.Digest = hex.EncodeToString(hash.Sum(nil)[:8])
	return nil
}
