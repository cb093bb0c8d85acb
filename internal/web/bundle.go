package web

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// bundlePatience is how long a farm may give no answer, and bundleLimit how long all may take. What has not come is listed.
	bundlePatience, bundleLimit = time.Minute, time.Hour
	bundleRetry                 = time.Second
	mostBundleFiles             = 16
)

// plainName is what a farm may call a file or a folder.
var plainName = regexp.MustCompile(`^\w[\w.-]{0,63}$`)

func jsonFile(name string, v any) records.BundleFile {
	return records.BundleFile{Name: name, Data: must.Get(json.MarshalIndent(v, "", "  "))}
}

// Diagnostics returns this machine's view of its fleet, and its metrics.
func (s *Server) Diagnostics(ctx context.Context) []records.BundleFile {
	health := records.BundleFile{Name: "health.json"}
	if fleet, err := s.Backend.Fleet(ctx); err != nil {
		health.Missing = err.Error()
	} else {
		health = jsonFile(health.Name, s.describeFleet(fleet))
	}
	var text bytes.Buffer
	families, _ := s.registry().Gather() // As for a scrape, what can be had is given.
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(&text, family)
	}
	return []records.BundleFile{health, {Name: "metrics.txt", Data: text.Bytes()}}
}

// bundle streams a zip, one edge after another.
func (s *Server) bundle(c *serve.Call) error {
	p := c.Params()
	only := p.Text("edge")
	if err := p.Done(); err != nil {
		return err
	}
	bundler, ok := s.Backend.(model.Bundler)
	if !ok {
		return serve.Forbidden("only an admin of all farms gets a support bundle")
	}
	farm, err := s.farmOfPath(c)
	if err != nil {
		return err
	}
	edges := slices.DeleteFunc(slices.Clone(farm.Health.Edges), func(e records.EdgeHealth) bool { return only != "" && e.Name != only || !plainName.MatchString(e.Name) })
	switch {
	case s.HQ != nil && !farm.LinkUp:
		return serve.Conflict("there is no link to farm %d: ask again when there is, or at one of its own edges", farm.ID)
	case s.HQ != nil && farm.Release != 0 && farm.Release < records.Release6:
		return serve.Conflict("a support bundle needs release 0.6.0: upgrade farm %d", farm.ID)
	case len(edges) == 0:
		return serve.NotFound("farm %d has reported no edge machine %.64s", farm.ID, only)
	}
	own, err := s.ownShare(c, farm.ID)
	if err != nil {
		return err
	}
	s.Audit(c, "fetched a support bundle of %s of farm %d", cmp.Or(only, "the edges"), farm.ID)

	ctx, cancel := context.WithTimeout(c.Context(), bundleLimit)
	defer cancel()
	ask := func(ask records.BundleAsk) (*records.BundlePart, error) { return bundler.Bundle(ctx, farm.ID, ask) }
	name := fmt.Sprintf("windsnap-farm%d-%s.zip", farm.ID, time.Now().UTC().Format("20060102-150405"))
	c.Attach("application/zip", name)
	out := bundleWriter{c: c, zip: zip.NewWriter(c)}
	out.add("", own)
	begun := make([]error, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges { // So that their profiles are of the same time.
		calls.Go(func() { _, begun[i] = ask(records.BundleAsk{Edge: edge.Name, Begin: true}) })
	}
	calls.Wait()
	for i, edge := range edges {
		var files []records.BundleFile
		if err = begun[i]; err == nil || edge.State != "down" {
			files, err = fetchShare(ctx, ask, records.BundleAsk{Edge: edge.Name, Begin: err != nil})
		}
		if out.add(edge.Name+"/", files); err != nil {
			out.missing = append(out.missing, fmt.Sprintf("%s: %s", edge.Name, strings.TrimPrefix(err.Error(), model.ErrRefused.Error()+": ")))
		}
	}
	if len(out.missing) > 0 {
		out.add("", []records.BundleFile{{Name: api.BundleMissing, Data: []byte(strings.Join(out.missing, "\n") + "\n")}})
	}
	return cmp.Or(out.err, out.zip.Close())
}

// ownShare is what this machine knows of a farm.
func (s *Server) ownShare(c *serve.Call, farm int) ([]records.BundleFile, error) {
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	described := s.describeFleet(fleet)
	described.Farms = slices.DeleteFunc(described.Farms, func(f api.Farm) bool { return f.ID != farm })
	files := []records.BundleFile{jsonFile("health.json", described)}
	if s.HQ == nil {
		return files, nil
	}
	kept, err := s.showSettings(c)
	return append(files, jsonFile("settings.json", kept)), err
}

// fetchShare reads one edge's files. It goes on after a break, and begins again if the edge has.
func fetchShare(ctx context.Context, ask func(records.BundleAsk) (*records.BundlePart, error), next records.BundleAsk) (files []records.BundleFile, _ error) {
	var packed []byte
	var share uint64
	for answered := time.Now(); ; {
		next.Offset = len(packed)
		part, err := ask(next)
		switch {
		case err != nil && time.Since(answered) > bundlePatience:
			return nil, err
		case err != nil:
		case part.Size > records.MostBundleBytes || len(packed)+len(part.Data) > records.MostBundleBytes:
			return nil, errors.New("it has sent more than a bundle may have")
		case part.Share != share && len(packed) > 0:
			packed, answered = nil, time.Now()
			continue
		default:
			share, packed, answered, next.Begin = part.Share, append(packed, part.Data...), time.Now(), false
			if part.Size > 0 && len(packed) >= part.Size {
				err = records.Unmarshal(packed, &files)
				return files, err
			} else if len(part.Data) > 0 {
				continue
			}
		}
		if !chans.Sleep(ctx, bundleRetry) {
			return nil, fmt.Errorf("it did not come within %.0f minutes", bundleLimit.Minutes())
		}
	}
}

type bundleWriter struct {
	c       *serve.Call
	zip     *zip.Writer
	missing []string
	err     error
}

// add trusts a farm with neither names nor sizes.
func (w *bundleWriter) add(folder string, files []records.BundleFile) {
	room := records.MostBundleText
	for _, file := range files[:min(len(files), mostBundleFiles)] {
		if room -= len(file.Data); !plainName.MatchString(file.Name) || room < 0 {
			file.Missing = "it is not a file that a bundle may have"
		}
		if file.Missing != "" {
			w.missing = append(w.missing, fmt.Sprintf("%s%.64s: %.200s", folder, file.Name, file.Missing))
			continue
		}
		entry, err := w.zip.CreateHeader(&zip.FileHeader{Name: folder + file.Name, Method: zip.Deflate, Modified: time.Now()})
		if err == nil {
			_, err = entry.Write(file.Data)
		}
		w.err = cmp.Or(w.err, err)
	}
	answer := http.NewResponseController(w.c.W)
	w.err = cmp.Or(w.err, w.zip.Flush(), answer.Flush())
	_ = answer.SetWriteDeadline(time.Time{}) // The next edge's files may take long.
}
