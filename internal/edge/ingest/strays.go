package ingest

import (
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// An import may move a kind to another source's component, while its first source goes on sending it. Only one of them may say
// that there are no other samples. So the farm notes the strays: the kinds that have last come from outside their component.

// share is how a turbine's kinds stand to one source: they are in its components, or not.
type share struct {
	own, foreign sample.Kinds
	// heirs has the present ids of the kinds that field gateways last sent under former ones. A steady switch is not sent again for an import.
	heirs map[sample.KindID]sample.Kinds
}

// shareOf takes the kinds that field gateways have been the last to send.
func (s Source) shareOf(cat *catalog.Catalog, farm int, byField sample.Kinds) *share {
	var own, foreign []sample.KindID
	heirs := map[sample.KindID]sample.Kinds{}
	if t := cat.Farm(farm).Turbine(s.Turbine); t != nil {
		for _, id := range cat.Models[t.Model].Kinds {
			if s.has(cat.Kinds[id].Component) {
				own = append(own, id)
			} else {
				foreign = append(foreign, id)
			}
		}
		for id := range byField.All() {
			if int(id) >= len(cat.Kinds) || cat.Has(t, id) {
				continue
			}
			for _, heir := range series.HeirsOf(cat, []sample.KindID{id}, cat.Models[t.Model].Kinds)[id] {
				heirs[id] = heirs[id].Or(sample.KindsOf(heir.Kind))
			}
		}
	}
	return &share{sample.KindsOf(own...), sample.KindsOf(foreign...), heirs}
}

// withHeirs adds to some kinds those that have taken their place.
func (s *share) withHeirs(kinds sample.Kinds) sample.Kinds {
	for id, heirs := range s.heirs {
		if kinds.Has(id) {
			kinds = kinds.Or(heirs)
		}
	}
	return kinds
}

// withForerunners is its reverse.
func (s *share) withForerunners(kinds sample.Kinds) sample.Kinds {
	for id, heirs := range s.heirs {
		if kinds.Meets(heirs) {
			kinds = kinds.Or(sample.KindsOf(id))
		}
	}
	return kinds
}

// newStrays returns those of a turbine or, given a source's name, those that this has sent.
func newStrays(notes Notes, turbine int, source string) FieldKinds {
	return FieldKinds{notes: notes, key: NoteKey("stray kinds " + strconv.Itoa(turbine) + " " + source)}
}

// others returns the kinds that another gateway has been the last to send. It is safe for concurrent use.
func (g *gateway) others() sample.Kinds {
	share, strays := g.share.Load(), g.strays.all()
	return share.withHeirs(g.fields.all()).Or(share.own.And(strays)).Or(share.foreign.Minus(strays))
}

// takeOver notes that the source is the last to have sent some kinds.
func (g *gateway) takeOver(kinds sample.Kinds) {
	share, strays, now := g.share.Load(), g.strays.all(), sample.Now()
	g.fields.remove(share.withForerunners(kinds).And(g.fields.all()), now)
	g.strays.remove(kinds.And(share.own).And(strays), now)
	g.strays.Add(kinds.And(share.foreign).Minus(strays), now)
	g.ownStrays.Add(kinds.And(share.foreign).Minus(g.ownStrays.all()), now)
}
