package alerts

import (
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const mostWords = 12

// subjectAsked reads what a search says that its alerts are about.
func subjectAsked(p *serve.Params) listing.Subject {
	s := listing.Subject{Component: catalog.Fold(p.Text("component")), Words: strings.Fields(strings.ToLower(p.Text("words")))}
	if len(s.Words) > mostWords {
		p.Refuse("words", "at most "+strconv.Itoa(mostWords))
	}
	if text := p.Text("code"); text != "" {
		code, err := strconv.Atoi(text)
		if s.Code = &code; err != nil {
			p.Refuse("code", "a whole number; words finds a code by its name")
		}
	}
	return s
}

// checkComponent refuses one that the catalogue doesn't know, so that a slip of the pen does not pass for an all-clear.
func (s *Server) checkComponent(name string) error {
	config := s.Backend.Config()
	if name == "" || config == nil {
		return nil
	}
	var known []string
	for i := range config.Catalog.Kinds {
		kind := &config.Catalog.Kinds[i]
		if catalog.Fold(kind.Component) == name || slices.ContainsFunc(kind.FormerComponents, func(old string) bool { return catalog.Fold(old) == name }) {
			return nil
		}
		known = append(known, kind.Component)
	}
	slices.Sort(known)
	return serve.BadRequest("there is no component %.40q; there are: %s", name, strings.Join(slices.Compact(known), ", "))
}
