package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// lineWire speaks InfluxDB line protocol.
type lineWire struct {
	*fieldSender
	web *http.Transport
}

func newLineWire(f *fieldSender) *lineWire {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		return f.connect(ctx, addr, influxService)
	}
	return &lineWire{f, &http.Transport{DialTLSContext: dial}}
}

func (w *lineWire) post(ctx context.Context, addr string, message []*reading) ([]*reading, error) {
	if len(message) == 0 {
		return nil, nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+"/write"+[]string{"", "?db=second"}[w.connection], bytes.NewReader(w.lines(message)))
	if err != nil {
		return nil, err
	}
	if token := w.token(); token != "" {
		request.Header.Set("Authorization", "Token "+token)
	}
	w.run.sent.markSent(message, sample.Now())
	response, err := w.web.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusNoContent:
		return message, nil
	case err != nil || response.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("%s: %s", response.Status, text)
	}
	return nil, fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(text))
}

func (w *lineWire) lines(message []*reading) (out []byte) {
	for _, moment := range moments(message) {
		out = fmt.Appendf(out, "scada,turbine=%d quality=%s", w.turbine, w.qualityText(moment[0].quality))
		for _, x := range moment {
			out = fmt.Appendf(out, ",%s=%v", strings.ReplaceAll(x.name(), " ", "_"), float64(x.value))
		}
		if !w.untimed {
			out = fmt.Appendf(out, " %d", moment[0].stamp)
		}
		out = append(out, '\n')
	}
	return out
}

func (w *lineWire) hangUp() []*reading {
	w.web.CloseIdleConnections()
	return nil
}
