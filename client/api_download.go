package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/windsnap/windsnap/api"
)

// SampleRequest asks for one alert's samples, or for the raw samples of all the
// alerts of a snapshot. A stream must match one value of each list that is set.
type SampleRequest struct {
	Alert    string
	Revision int // Of Alert's record; zero for the latest.
	Snapshot string

	Streams         []string
	Farms, Turbines []int
	Kinds           []string // Names or ids.
	Components      []string
	Only            string // "raw" or "derived".
}

// OpenSamples returns a download as it is sent, in the format "jsonl" or "binary".
func (a *API) OpenSamples(ctx context.Context, r SampleRequest, format string) (io.ReadCloser, error) {
	return a.OpenSamplesAs(ctx, r, format, "")
}

// OpenSamplesAs also takes the formats "csv" and "excel", which give one table. Its decimal mark may be "comma".
func (a *API) OpenSamplesAs(ctx context.Context, r SampleRequest, format, decimal string) (io.ReadCloser, error) {
	return a.getSamples(ctx, r, "/samples", "format", format, "decimal", decimal)
}

func (a *API) getSamples(ctx context.Context, r SampleRequest, route string, more ...any) (io.ReadCloser, error) {
	path := "/alerts/" + url.PathEscape(r.Alert)
	if r.Alert == "" {
		path = "/snapshots/" + url.PathEscape(r.Snapshot)
	}
	return a.Get(ctx, path+route, apiQuery(append(more, "revision", r.Revision, "stream", r.Streams,
		"farm", r.Farms, "turbine", r.Turbines, "kind", r.Kinds, "component", r.Components, "only", r.Only)...))
}

// Download opens a download. The caller closes it.
func (a *API) Download(ctx context.Context, r SampleRequest) (*Download, error) {
	body, err := a.OpenSamples(ctx, r, "binary")
	if err != nil {
		return nil, err
	}
	d, err := ReadDownload(body)
	if err != nil {
		body.Close()
	}
	return d, err
}

// Download reads the binary form of a snapshot's samples.
type Download struct {
	Manifest api.Manifest
	io.Closer

	in      *bufio.Reader
	payload bytes.Buffer
}

var errDownloadMalformed = errors.New("this is not a windsnap download of format 1, or it is damaged")

// ReadDownload reads the manifest of a download, such as one saved in a file.
func ReadDownload(from io.ReadCloser) (*Download, error) {
	d := &Download{Closer: from, in: bufio.NewReaderSize(from, 64<<10)}
	magic := make([]byte, len(api.Magic))
	if _, err := io.ReadFull(d.in, magic); err != nil || string(magic) != api.Magic {
		return nil, errors.Join(errDownloadMalformed, err)
	}
	frame, payload, err := d.next()
	if err != nil {
		return nil, err
	}
	if frame != api.FrameManifest || json.Unmarshal(payload, &d.Manifest) != nil {
		return nil, errDownloadMalformed
	}
	return d, nil
}

func (d *Download) next() (frame byte, payload []byte, err error) {
	var head [5]byte
	if _, err = io.ReadFull(d.in, head[:]); err == nil {
		d.payload.Reset() // It grows with what arrives, and not with what the head claims.
		_, err = io.CopyN(&d.payload, d.in, int64(binary.LittleEndian.Uint32(head[1:])))
	}
	if err != nil {
		return 0, nil, fmt.Errorf("the download was cut short: %w", err)
	}
	return head[0], d.payload.Bytes(), nil
}

// Read passes on every run of raw samples and every derived sample. Each stream's
// come by rising time. Their memory is reused after the call. Read returns nil
// only if the download was whole.
func (d *Download) Read(raw func(farm, turbine int, r *api.Run) error, derived func(*api.Sample) error) error {
	var count int64
	for {
		frame, payload, err := d.next()
		if err != nil {
			return err
		}
		switch {
		case frame == api.FrameRaw && len(payload) >= 8:
			farm, turbine := int(binary.LittleEndian.Uint32(payload)), int(binary.LittleEndian.Uint32(payload[4:]))
			var r api.Run
			for payload = payload[8:]; len(payload) > 0; {
				n, err := r.Parse(payload)
				if err != nil {
					return errDownloadMalformed
				}
				count, payload = count+int64(r.Count*r.Sensors), payload[n:]
				if err := raw(farm, turbine, &r); err != nil {
					return err
				}
			}
		case frame == api.FrameDerived:
			for line := range bytes.Lines(payload) {
				var s api.Sample
				if json.Unmarshal(line, &s) != nil {
					return errDownloadMalformed
				}
				count, s.Value = count+1, s.Bits.Float()
				if err := derived(&s); err != nil {
					return err
				}
			}
		default:
			var end api.End
			if frame != api.FrameEnd || json.Unmarshal(payload, &end) != nil || end.Samples != count {
				return errDownloadMalformed
			}
			return nil
		}
	}
}

// Each is Read for a caller that wants one sample at a time, raw or derived.
func (d *Download) Each(visit func(*api.Sample) error) error {
	return d.Read(func(farm, turbine int, r *api.Run) error {
		for s := range api.Samples(farm, turbine, r) {
			if err := visit(s); err != nil {
				return err
			}
		}
		return nil
	}, visit)
}
