package trends

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/trend/scada"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// uploadWithin lets a file come over a slow office line.
	uploadWithin = 15 * time.Minute
	// storeWithin is for each batch, which has as long as it would as a request of its own.
	storeWithin = 30 * time.Second
)

// ImportFile does with one file what "windsnap trends import" does, and answers with an api.TrendFileImported.
func (s Server) ImportFile(c *serve.Call) error {
	if s.HQ == nil {
		return s.NotHQ()
	}
	if err := c.Params().Done(); err != nil {
		return err
	}
	leave, err := s.Uploading.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	req, err := readFile(c)
	if err != nil {
		return err
	}
	job, err := s.jobOf(req)
	if err != nil {
		return err
	}
	var files []api.TrendFile
	var problem error
	if err := s.Compute(c, func() error {
		files, problem = job.Check(c.Context())
		return c.Context().Err()
	}); err != nil {
		return err
	}
	out := api.TrendFileImported{File: append(files, api.TrendFile{Name: req.Name})[0]}
	switch {
	case problem != nil && req.DryRun:
		out.Problem = problem.Error()
	case problem != nil:
		return serve.BadRequest("%s", problem)
	case !req.DryRun:
		out.TrendsImported, err = job.Store(c.Context(), func(ctx context.Context, rows []api.TrendRow) (api.TrendsImported, error) {
			ctx, cancel := context.WithTimeout(ctx, storeWithin)
			defer cancel()
			return s.store(ctx, c, job.Catalog, rows)
		})
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok { // It must say how far the import came.
		return serve.Refusal(refusal.Status, refusal.Code, "%s", err)
	} else if err != nil {
		return err
	}
	return s.Send(c, "application/json", serve.MustJSON(out))
}

func readFile(c *serve.Call) (req api.TrendFileImport, err error) {
	limit := int64(base64.StdEncoding.EncodedLen(api.MaxTrendFileMB*1e6)) + 1<<20
	tooLarge := serve.Refusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, `a file may have at most %d MB: gzip it, split it, or use "windsnap trends import"`, api.MaxTrendFileMB)
	if c.ContentLength > limit {
		return req, tooLarge
	}
	_ = http.NewResponseController(c.W).SetReadDeadline(time.Now().Add(uploadWithin)) // Only one without a connection has none.
	if err = c.ReadUpTo(limit, &req); len(req.Data) > api.MaxTrendFileMB*1e6 {
		return req, tooLarge
	}
	if err == nil && unpacksToOver(req.Data, api.MaxTrendTextMB*1e6) {
		return req, serve.Refusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, `a file may have at most %d MB inside gzip: split it, or use "windsnap trends import"`, api.MaxTrendTextMB)
	}
	req.Name = fmt.Sprintf("%.200s", cmp.Or(req.Name, "the file"))
	return req, err
}

// unpacksToOver takes a small part of the time that reading the lines would. It leaves a damaged file for that to describe.
func unpacksToOver(data []byte, limit int64) bool {
	text, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		_, err = io.CopyN(io.Discard, text, limit+1)
	}
	return err == nil
}

func (s Server) jobOf(req api.TrendFileImport) (*scada.Import, error) {
	config, err := s.Config()
	if err == nil && req.Farm != 0 {
		_, err = s.FindFarm(config, req.Farm)
	}
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(req.Data)), nil }
	return &scada.Import{
		Catalog: config.Catalog, Files: []scada.Source{{Name: req.Name, Open: open}}, Remove: req.Remove,
		Options: scada.Options{
			Options: csvfile.Options{Zone: req.Zone, Dates: req.Dates, Decimal: req.Decimal},
			Farm:    req.Farm, Turbine: req.Turbine, StampedAtEnd: req.StampedAtEnd, Columns: req.Columns, KeptDays: s.HQ.Policy().TrendDays(),
		},
	}, nil
}
