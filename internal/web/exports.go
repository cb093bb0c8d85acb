package web

import (
	"cmp"
	"fmt"
	"math"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/web/model"
)

// exportOptionsOf reads the format, of which the first is the default, and the decimal mark.
func exportOptionsOf(p *params, formats ...string) export.Options {
	o := export.Options{Format: cmp.Or(p.choice("format", formats...), formats[0]), DecimalComma: p.choice("decimal", "point", "comma") == "comma"}
	if o.DecimalComma && o.Format != export.CSV && o.Format != export.Excel {
		p.refuse("decimal", "point for the format "+o.Format)
	}
	return o
}

func (s *Server) exportAlert(c *call) error {
	p := c.params()
	revision := p.number("revision", math.MaxInt32)
	return s.export(c, p, func(j *export.Job) (err error) {
		j.Status.Picture, j.Picture, err = s.openPicture(c, revision)
		return err
	})
}

func (s *Server) exportSnapshot(c *call) error {
	return s.export(c, c.params(), func(j *export.Job) (err error) {
		j.Status.Snapshot, j.Picture, err = s.openSnapshot(c)
		return err
	})
}

func (s *Server) export(c *call, p *params, open func(*export.Job) error) (err error) {
	job, filter := export.Job{Options: exportOptionsOf(p, export.Formats()...), Status: api.Manifest{Format: 1}}, streamFilterOf(p)
	if err := p.done(); err != nil {
		return err
	}
	leave, err := s.exporting.enter(c)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.compute(c, func() error { return open(&job) }); err != nil {
		return err
	} else if job.Picture == nil {
		return model.ErrAtHQ
	}
	all := job.Picture.Streams()
	if job.Streams, err = filter.pick(job.Picture.Catalog, all); err != nil {
		return err
	} else if len(job.Streams) == 0 {
		return notFound("no stream of the snapshot passes all of those filters")
	}
	job.Status.Filtered = len(job.Streams) < len(all)
	var release func()
	if job.Cores, release, err = s.reserve(c, job.Picture, job.Streams, tableBytes); err != nil {
		return err
	}
	defer release()
	c.attach("application/zip", job.Name())
	return job.Write(c.Context(), c)
}

func (c *call) attach(kind, name string) {
	c.w.Header().Set("Content-Type", kind)
	c.w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
}

// exportAlerts writes every alert that a search finds, newest first.
func (s *Server) exportAlerts(c *call) error {
	p := c.params()
	q, options := searchOf(p), exportOptionsOf(p, export.Excel, export.CSV)
	if err := p.done(); err != nil {
		return err
	}
	leave, err := s.downloading.enter(c)
	if err != nil {
		return err
	}
	defer leave()
	var sheet export.AlertSheet
	for q.Limit = 2 * laterSlice; ; {
		var alerts []api.Alert
		err := s.compute(c, func() error {
			found, err := s.search(c.Context(), q)
			if len(found) > 0 {
				last := &found[len(found)-1]
				q.Before.Time, q.Before.ID, q.Until = last.Time, last.ID(), last.Time
			}
			alerts = s.alertsOf(found)
			return err
		})
		if err != nil {
			return err
		}
		if !c.started {
			c.attach("text/csv; charset=utf-8", "alerts.csv")
			sheet = export.NewAlertSheet(c, options)
		}
		if err := sheet.Add(alerts); err != nil || len(alerts) < q.Limit {
			return err
		}
	}
}
