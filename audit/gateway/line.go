package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
)

// lineLink sends InfluxDB line protocol.
type lineLink struct {
	client     *http.Client
	url, token string
	turbine    int
}

func newLineLink(g *gateway, edge *cluster.Machine) *lineLink {
	transport := &http.Transport{TLSClientConfig: g.farm.Anonymous.Clone()}
	return &lineLink{
		client: &http.Client{Transport: transport, Timeout: patience},
		url:    "https://" + edge.Influx + "/api/v2/write?bucket=" + g.name, token: g.farm.Token, turbine: g.turbine.Number,
	}
}

func (l *lineLink) deliver(ctx context.Context, messages []*record.Message) ([]*record.Message, string, error) {
	var body bytes.Buffer
	for _, m := range messages {
		for _, part := range byQuality(m) {
			fmt.Fprintf(&body, "scada,turbine=%d ", l.turbine)
			for _, r := range part {
				fmt.Fprintf(&body, "%s=%v,", strings.ReplaceAll(sensorName(r), " ", "_"), r.Value)
			}
			fmt.Fprintf(&body, "quality=%q %d\n", qualityWords[part[0].Quality], m.Time)
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url, &body)
	if err != nil {
		return nil, "", err
	}
	request.Header.Set("Authorization", "Token "+l.token)
	response, err := l.client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	words, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusNoContent:
		return messages, "", err
	case http.StatusBadRequest:
		return messages, "400 " + strings.TrimSpace(string(words)), err
	}
	return nil, "", fmt.Errorf("%s: %s", response.Status, words)
}

func (l *lineLink) close() { l.client.CloseIdleConnections() }
