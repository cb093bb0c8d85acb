package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
)

// Operate acknowledges a recent alert on any machine each second, until ctx ends. It returns
// the acknowledgements that succeeded.
func Operate(ctx context.Context, feeds *Feeds, machines []*cluster.Machine) []record.Ack {
	var acks []record.Ack
	for record.Sleep(ctx, record.Second) {
		sightings, _ := feeds.Seen()
		if len(sightings) == 0 {
			continue
		}
		alert := sightings[len(sightings)-1].Alert.ID
		m := machines[rand.IntN(len(machines))]
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		done, err := m.API.Acknowledge(limited, api.Action{Alerts: []string{alert}, Note: "audit"})
		cancel()
		if err == nil && done.Count > 0 {
			acks = append(acks, record.Ack{At: record.Now(), Machine: m.Name, Alert: alert})
		}
	}
	return acks
}

// List asks one machine for all its alerts.
func List(ctx context.Context, m *cluster.Machine) (record.List, error) {
	list := record.List{Machine: m.Name}
	query := url.Values{"limit": {"20000"}}
	for {
		body, err := m.API.Get(ctx, "/alerts", query)
		if err != nil {
			return list, fmt.Errorf("list the alerts of %s: %w", m.Name, err)
		}
		var page struct {
			Alerts []record.Alert
			Next   string
		}
		err = json.NewDecoder(body).Decode(&page)
		body.Close()
		list.Alerts = append(list.Alerts, page.Alerts...)
		if err != nil || page.Next == "" {
			return list, err
		}
		query.Set("page", page.Next)
	}
}
