package samples

import (
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// flatOf reads what only a table takes. It has no Job for another format.
func flatOf(p *serve.Params, options export.Options) export.Flat {
	flat := export.Flat{From: offsetOf(p, "from", -sample.Forever), To: offsetOf(p, "to", sample.Forever)}
	if flat.From > flat.To {
		p.Refuse("from", "no later than to")
	}
	if options.Format == export.CSV || options.Format == export.Excel {
		flat.Job = &export.Job{Options: options, Status: api.Manifest{Format: 1}}
	} else if flat.From != -sample.Forever || flat.To != sample.Forever {
		p.Refuse("format", "csv or excel for from and to")
	}
	return flat
}

// table writes a picture's samples as one CSV table.
func (s *Server) table(c *serve.Call, flat export.Flat, filter streamFilter, open func(*api.Manifest) (*assemble.Picture, error)) error {
	opener := func(j *export.Job) (err error) {
		j.Picture, err = open(&j.Status)
		return err
	}
	return s.prepare(c, flat.Job, filter, opener, func(*export.Job) error {
		if err := flat.Check(c.Context()); errors.Is(err, export.ErrTooLong) {
			return serve.BadRequest("%s", err)
		} else if err != nil {
			return err
		}
		c.Attach("text/csv; charset=utf-8", flat.Name())
		return flat.Write(c.Context(), c)
	})
}
