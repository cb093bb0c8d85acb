package web

import (
	"bytes"
	"io"
	"math"
	"net/http"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
)

const maxCatalogBody = 32 << 20

func (s *Server) showCatalog(c *call) (any, error) {
	p := c.params()
	id, version := p.number("rule", math.MaxInt32), p.number("rule_version", math.MaxInt32)
	if err := p.done(); err != nil {
		return nil, err
	}
	if id != 0 || version != 0 {
		if _, cat := s.Backend.Rule(id, version); cat != nil {
			return cat, nil
		}
		return nil, notFound("%s has no version %d of rule %d", s.Node.Name, version, id)
	}
	config, err := s.config()
	if err != nil {
		return nil, err
	}
	return config.Catalog, nil
}

func (s *Server) putCatalog(c *call) (any, error) {
	leave, err := s.importing.enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	var next catalog.Catalog
	if err := c.readUpTo(maxCatalogBody, &next); err != nil {
		return nil, err
	}
	return s.changeCatalog(c, false, func(old *catalog.Catalog) (*catalog.Catalog, error) {
		if err := next.Follows(old); err != nil {
			return nil, err
		}
		next.NoteGrowth(old)
		return &next, nil
	})
}

func (s *Server) importCatalog(c *call) (any, error) {
	leave, err := s.importing.enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	var req api.CatalogImport
	if err := c.readUpTo(maxCatalogBody, &req); err != nil {
		return nil, err
	}
	if len(req.Sensors) == 0 && len(req.Layout) == 0 {
		return nil, badRequest("give the sensors, the layout or both")
	}
	sheet := func(data []byte) io.Reader {
		if len(data) == 0 {
			return nil
		}
		return bytes.NewReader(data)
	}
	return s.changeCatalog(c, req.DryRun, func(old *catalog.Catalog) (*catalog.Catalog, error) {
		return catalog.Import(old, sheet(req.Sensors), sheet(req.Layout))
	})
}

// catalogSheet serves half of the catalogue as the CSV that importing reads.
func (s *Server) catalogSheet(write func(*catalog.Catalog) []byte) http.Handler {
	return s.stream(func(c *call) error {
		if err := c.params().done(); err != nil {
			return err
		}
		config, err := s.config()
		if err != nil {
			return err
		}
		var sheet []byte
		err = s.compute(c, func() error {
			sheet = write(config.Catalog)
			return nil
		})
		if err != nil {
			return err
		}
		return s.send(c, "text/csv; charset=utf-8", sheet)
	})
}

func sizeOf(cat *catalog.Catalog) api.CatalogChange {
	size := api.CatalogChange{Version: cat.Version, Farms: len(cat.Farms)}
	for _, farm := range cat.Farms {
		for _, turbine := range farm.Turbines {
			size.Turbines++
			for _, kind := range cat.Models[turbine.Model].Kinds {
				size.Sensors += cat.Kinds[kind].Count
			}
		}
	}
	return size
}
