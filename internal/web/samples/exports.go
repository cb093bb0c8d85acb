package samples

import (
	"cmp"
	"math"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/trends"
)

// ExportOptionsOf reads the format, of which the first is the default, and the decimal mark.
func ExportOptionsOf(p *serve.Params, formats ...string) export.Options {
	o := export.Options{Format: cmp.Or(p.Choice("format", formats...), formats[0]), DecimalComma: p.Choice("decimal", "point", "comma") == "comma"}
	if o.DecimalComma && o.Format != export.CSV && o.Format != export.Excel {
		p.Refuse("decimal", "point for the format "+o.Format)
	}
	return o
}

func (s *Server) ExportAlert(c *serve.Call) error {
	p := c.Params()
	revision := p.Number("revision", math.MaxInt32)
	return s.export(c, p, s.alertOpener(c, revision))
}

// WithExport gives use the whole export of an alert, for a request that is already among those that export.
func (s *Server) WithExport(c *serve.Call, id string, use func(*export.Job) error) error {
	c.SetPathValue("alert", id)
	return s.prepare(c, &export.Job{Status: api.Manifest{Format: 1}}, streamFilter{}, s.alertOpener(c, 0), use)
}

func (s *Server) alertOpener(c *serve.Call, revision int) func(*export.Job) error {
	return func(j *export.Job) error {
		a, err := s.alerts.FindAlert(c, c.PathValue("alert"))
		if err == nil && a.Course != nil && len(a.Course.Curve.Points) > 0 {
			j.Course = new(api.Course)
			*j.Course, err = s.alerts.CourseOf(c, &a)
		}
		if err == nil {
			j.Status.Picture, j.Picture, err = s.openPicture(c, revision)
		}
		return err
	}
}

func (s *Server) ExportSnapshot(c *serve.Call) error {
	return s.export(c, c.Params(), func(j *export.Job) (err error) {
		j.Status.Snapshot, j.Picture, err = s.openSnapshot(c)
		return err
	})
}

func (s *Server) export(c *serve.Call, p *serve.Params, open func(*export.Job) error) (err error) {
	job, filter := export.Job{Options: ExportOptionsOf(p, export.Formats()...), Status: api.Manifest{Format: 1}}, streamFilterOf(p)
	if full := p.Flag("full"); full != nil {
		job.Full = *full
	}
	if err := p.Done(); err != nil {
		return err
	}
	if job.Key, err = s.ExportKey(); err != nil {
		return err
	}
	leave, err := s.Exporting.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	return s.prepare(c, &job, filter, open, func(job *export.Job) error {
		c.Attach("application/zip", job.Name())
		return job.Write(c.Context(), c)
	})
}

// prepare completes a job, and has use write it while its memory is set aside.
func (s *Server) prepare(c *serve.Call, job *export.Job, filter streamFilter, open, use func(*export.Job) error) (err error) {
	if err := s.Compute(c, func() error { return open(job) }); err != nil {
		return err
	} else if job.Picture == nil {
		return model.ErrAtHQ
	}
	all := job.Picture.Streams()
	if job.Streams, err = filter.pick(job.Picture.Catalog, all); err != nil {
		return err
	} else if len(job.Streams) == 0 {
		return serve.NotFound("no stream of the snapshot passes all of those filters")
	}
	job.Status.Filtered = len(job.Streams) < len(all)
	job.Events = trends.Server{Core: s.Core}.EventsBefore(c, job.Picture.Catalog, job.Streams, job.Window())
	var release func()
	if job.Cores, release, err = s.reserve(c, job.Picture, job.Streams, tableBytes); err != nil {
		return err
	}
	defer release()
	return use(job)
}

// ExportAlerts writes every alert that a search finds, newest first.
func (s *Server) ExportAlerts(c *serve.Call) error {
	p := c.Params()
	q, options := alerts.SearchOf(p), ExportOptionsOf(p, export.Excel, export.CSV)
	if err := p.Done(); err != nil {
		return err
	}
	leave, err := s.Downloading.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	var sheet export.AlertSheet
	for q.Limit = 2 * alerts.LaterSlice; ; {
		var alerts []api.Alert
		err := s.Compute(c, func() error {
			found, err := s.alerts.Search(c.Context(), q)
			if len(found) > 0 {
				last := &found[len(found)-1]
				q.Before.Time, q.Before.ID, q.Until = last.Time, last.ID(), last.Time
			}
			alerts = s.alerts.AlertsOf(found)
			return err
		})
		if err != nil {
			return err
		}
		if !c.Started {
			c.Attach("text/csv; charset=utf-8", "alerts.csv")
			sheet = export.NewAlertSheet(c, options)
		}
		if err := sheet.Add(alerts); err != nil || len(alerts) < q.Limit {
			return err
		}
	}
}
