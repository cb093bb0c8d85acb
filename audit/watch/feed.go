// Package watch is the audit's people: it follows every machine's feed, acknowledges
// alerts, and downloads each revision of their records.
package watch

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
)

// Feeds gathers what the machines' feeds show. It is safe for concurrent use.
type Feeds struct {
	mu         sync.Mutex
	sightings  []record.Sighting
	heartbeats []record.Heartbeat
}

// Follow reads one machine's feed until ctx ends, and resumes it whenever it breaks.
func (f *Feeds) Follow(ctx context.Context, m *cluster.Machine) {
	reader := feedReader{feeds: f, machine: m.Name, query: url.Values{}, shown: map[string]record.Alert{}}
	for record.Sleep(ctx, record.Tick) {
		body, err := m.API.Get(ctx, "/feed", reader.query)
		if err == nil {
			reader.read(body)
			body.Close()
		}
	}
}

// Seen returns the sightings and heartbeats so far, in order of arrival.
func (f *Feeds) Seen() ([]record.Sighting, []record.Heartbeat) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sightings, f.heartbeats
}

type feedReader struct {
	feeds   *Feeds
	machine string
	query   url.Values
	shown   map[string]record.Alert
}

type batch struct {
	Cursor  string
	Now     api.Time
	Problem string
	Events  []struct{ Alert record.Alert }
}

func (r *feedReader) read(body io.Reader) {
	lines := bufio.NewReaderSize(body, 1<<20)
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		arrived := record.Now()
		data, isData := bytes.CutPrefix(line, []byte("data:"))
		var b batch
		if isData && json.Unmarshal(data, &b) == nil {
			r.note(b, arrived)
		}
	}
}

func (r *feedReader) note(b batch, arrived record.Time) {
	if b.Cursor != "" {
		r.query.Set("cursor", b.Cursor)
	}
	f := r.feeds
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(b.Events) == 0 {
		f.heartbeats = append(f.heartbeats, record.Heartbeat{At: record.Time(b.Now), Machine: r.machine, Problem: b.Problem})
	}
	for _, event := range b.Events {
		if r.shown[event.Alert.ID] != event.Alert {
			r.shown[event.Alert.ID] = event.Alert
			f.sightings = append(f.sightings, record.Sighting{At: arrived, Machine: r.machine, Alert: event.Alert})
		}
	}
}
