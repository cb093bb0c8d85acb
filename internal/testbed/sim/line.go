package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// lineConnection writes InfluxDB's line protocol, with a line for each sample.
type lineConnection struct {
	gateway *gateway
	url     string
	client  *http.Client
	sensors []namedSensor // Each name is the start of the sensor's lines.
	size    int           // Of the last message.
}

func connectLine(_ context.Context, g *gateway, addr, bucket string) (connection, error) {
	transport := &http.Transport{
		TLSClientConfig: g.all.Publish.TLS,
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return g.dial(ctx, addr) },
	}
	c := &lineConnection{gateway: g, url: "https://" + addr + "/api/v2/write?bucket=" + bucket, client: &http.Client{Transport: transport}, sensors: g.sensors()}
	for i, s := range c.sensors {
		c.sensors[i].name = fmt.Sprintf("scada,turbine=%d %s=", g.ID, strings.ReplaceAll(s.name, " ", "_"))
	}
	return c, nil
}

// AppendDecimal appends a value as line protocol sends it.
func AppendDecimal(dst []byte, value float64) []byte {
	return strconv.AppendFloat(dst, value, 'f', -1, 32)
}

func (c *lineConnection) send(ctx context.Context, m message) (samples int, err error) {
	body := make([]byte, 0, c.size+c.size/8)
	for i := range c.sensors {
		s := &c.sensors[i]
		for p := range s.Points(m.Span) {
			body = AppendDecimal(append(body, s.name...), p.Value)
			body = strconv.AppendInt(append(body, ' '), int64(c.gateway.stamp(p.Time)), 10)
			body = append(body, '\n')
			samples++
		}
	}
	c.size = len(body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusNoContent:
		return samples, nil
	case http.StatusBadRequest:
		return samples, fmt.Errorf("%w: %s", errRejected, bytes.TrimSpace(answer))
	}
	return 0, errors.Join(err, fmt.Errorf("status %d: %s", response.StatusCode, answer))
}

func (c *lineConnection) taken(delivered sample.Time) sample.Time { return delivered }

func (c *lineConnection) close() { c.client.CloseIdleConnections() }
