package web

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
	var next catalog.Catalog
	if err := c.readUpTo(maxCatalogBody, &next); err != nil {
		return nil, err
	}
	return s.changeCatalog(c, false, func(old *catalog.Catalog) (*catalog.Catalog, error) {
		if err := next.Follows(old); err != nil {
			return nil, err
		}
		return &next, nil
	})
}

func (s *Server) importCatalog(c *call) (any, error) {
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
		config, err := s.config()
		if err == nil {
			c.w.Header().Set("Content-Type", "text/csv; charset=utf-8")
			_, err = c.Write(write(config.Catalog))
		}
		return err
	})
}

// changeCatalog commits the catalogue that build makes, with a new version of every
// rule. It refuses one that would leave a rule with nothing to read.
func (s *Server) changeCatalog(c *call, dryRun bool, build func(old *catalog.Catalog) (*catalog.Catalog, error)) (api.CatalogChange, error) {
	var out api.CatalogChange
	changed := false
	err := s.edit(c, func(config *records.Config, e *Edit) error {
		built, err := build(config.Catalog)
		if faults, ok := errors.AsType[catalog.Faults](err); ok {
			err := badRequest("the catalogue can't be used as it is")
			err.Problems = faults
			return err
		} else if err != nil {
			return badRequest("%s", err)
		}
		next := *built
		next.Version = config.Catalog.Version
		if changed = !bytes.Equal(mustJSON(&next), mustJSON(config.Catalog)); !changed {
			out = sizeOf(&next)
			return nil
		}
		next.Version++
		out = sizeOf(&next)
		out.Notes = next.Notes(config.Catalog)
		var broken []string
		for _, rule := range config.Rules {
			rule.Version++
			check, err := compile(&rule, &next, true)
			if err != nil {
				broken = append(broken, fmt.Sprintf("rule %d %q: %s", rule.ID, rule.Name, err))
				continue
			}
			if check.Outcome == api.Ask {
				out.Notes = append(out.Notes, fmt.Sprintf("rule %d %q: %s", rule.ID, rule.Name, check.Message))
			}
			e.add(c, RuleRechecked, rule)
		}
		if broken != nil {
			err := conflict("the new catalogue would break %s: change or remove those first", api.Count(len(broken), "rule"))
			err.Problems = broken
			return err
		}
		if out.Changed, out.Rules, e.Catalog = true, len(e.Rules), &next; dryRun {
			*e = Edit{}
		}
		return nil
	})
	if err == nil && changed && !dryRun {
		s.audit(c, "changed the catalogue to version %d (%s, %s)", out.Version, api.Count(out.Turbines, "turbine"), api.Count(out.Sensors, "sensor"))
	}
	return out, err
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
