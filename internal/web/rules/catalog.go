package rules

import (
	"bytes"
	"io"
	"math"
	"net/http"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxCatalogBody = 32 << 20

func (s *Server) ShowCatalog(c *serve.Call) (any, error) {
	p := c.Params()
	id, version := p.Number("rule", math.MaxInt32), p.Number("rule_version", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	if id != 0 || version != 0 {
		if _, cat := s.Backend.RuleOf(&records.Alert{Rule: id, Version: version}); cat != nil {
			return cat, nil
		}
		return nil, serve.NotFound("%s has no version %d of rule %d", s.Node.Name, version, id)
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	return config.Catalog, nil
}

func (s *Server) PutCatalog(c *serve.Call) (any, error) {
	leave, err := s.Importing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	var next catalog.Catalog
	if err := c.ReadUpTo(maxCatalogBody, &next); err != nil {
		return nil, err
	}
	return s.changeCatalog(c, false, func(old *catalog.Catalog) (*catalog.Catalog, error) {
		if err := next.Follows(old); err != nil {
			return nil, err
		}
		next.NoteChanges(old)
		return &next, nil
	})
}

func (s *Server) ImportCatalog(c *serve.Call) (any, error) {
	leave, err := s.Importing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	var req api.CatalogImport
	if err := c.ReadUpTo(maxCatalogBody, &req); err != nil {
		return nil, err
	}
	if len(req.Sensors) == 0 && len(req.Layout) == 0 {
		return nil, serve.BadRequest("give the sensors, the layout or both")
	}
	sheet := func(data []byte) io.Reader {
		if len(data) == 0 {
			return nil
		}
		return bytes.NewReader(data)
	}
	var notes []string
	change, err := s.changeCatalog(c, req.DryRun, func(old *catalog.Catalog) (next *catalog.Catalog, err error) {
		next, notes, err = catalog.ImportWithNotes(old, sheet(req.Sensors), sheet(req.Layout))
		return next, err
	})
	if err != nil {
		return nil, err
	}
	change.Notes = append(notes, change.Notes...)
	return change, nil
}

// CatalogSheet serves half of the catalogue as the CSV that importing reads.
func (s *Server) CatalogSheet(write func(*catalog.Catalog) []byte) http.Handler {
	return s.Stream(func(c *serve.Call) error {
		if err := c.Params().Done(); err != nil {
			return err
		}
		config, err := s.Config()
		if err != nil {
			return err
		}
		var sheet []byte
		err = s.Compute(c, func() error {
			sheet = write(config.Catalog)
			return nil
		})
		if err != nil {
			return err
		}
		return s.Send(c, "text/csv; charset=utf-8", sheet)
	})
}

func sizeOf(cat *catalog.Catalog) api.CatalogChange {
	size := api.CatalogChange{Version: cat.Version, Farms: len(cat.Farms)}
	for _, farm := range cat.Farms {
		size.Turbines += farm.TurbineCount()
		for _, turbine := range farm.Turbines {
			for _, kind := range cat.Models[turbine.Model].Kinds {
				size.Sensors += cat.Kinds[kind].Count
			}
		}
	}
	return size
}
