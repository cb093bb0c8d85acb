package samples

import (
	"maps"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// streamFilter narrows a download. It holds the values given for each parameter,
// and a stream must match one of each.
type streamFilter map[string][]string

func streamFilterOf(p *serve.Params) streamFilter {
	f := streamFilter{}
	for _, param := range []string{"stream", "farm", "turbine", "kind", "component"} {
		for _, value := range p.List(param) {
			f[param] = append(f[param], catalog.Fold(value))
		}
	}
	if only := p.Choice("only", "raw", "derived"); only != "" {
		f["only"] = []string{only}
	}
	return f
}

// spellings lists the values of a parameter that match a stream.
func spellings(cat *catalog.Catalog, id assemble.StreamID, param string) []string {
	switch {
	case param == "stream":
		return []string{streamOf(id).String()}
	case param == "farm":
		return []string{strconv.Itoa(id.Farm)}
	case param == "turbine":
		return []string{strconv.Itoa(id.Key.Turbine)}
	case param == "only" && id.Step > 0:
		return []string{"derived"}
	case param == "only":
		return []string{"raw"}
	case id.Step > 0:
		return nil
	case param == "kind":
		return []string{strconv.Itoa(int(id.Key.Kind)), catalog.Fold(cat.Kinds[id.Key.Kind].Name)}
	}
	return []string{catalog.Fold(cat.Kinds[id.Key.Kind].Component)}
}

// pick returns the streams that match. It refuses a value that matches no stream,
// so that a slip of the pen does not look like missing data.
func (f streamFilter) pick(cat *catalog.Catalog, streams []assemble.Stream) ([]assemble.StreamID, error) {
	dropped := make([]bool, len(streams))
	for _, param := range slices.Sorted(maps.Keys(f)) {
		used := map[string]bool{}
		for _, value := range f[param] {
			used[value] = param == "only"
		}
		for i, stream := range streams {
			match := false
			for _, value := range spellings(cat, stream.StreamID, param) {
				if _, wanted := used[value]; wanted {
					used[value], match = true, true
				}
			}
			dropped[i] = dropped[i] || !match
		}
		for _, value := range f[param] {
			if !used[value] {
				return nil, serve.NotFound("the snapshot has no %s %q", param, value)
			}
		}
	}
	var out []assemble.StreamID
	for i, stream := range streams {
		if !dropped[i] {
			out = append(out, stream.StreamID)
		}
	}
	return out, nil
}
