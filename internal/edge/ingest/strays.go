package ingest

import (
	"strconv"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// An import may move a kind to another source's component, while its first source goes on sending it. Only one of them may say
// that there are no other samples. So the farm notes the strays: the kinds that have last come from outside their component.

// share is how a turbine's kinds stand to one source: they are in its components, or not.
type share struct{ own, foreign sample.Kinds }

func (s Source) shareOf(cat *catalog.Catalog, farm int) *share {
	var own, foreign []sample.KindID
	if t := cat.Farm(farm).Turbine(s.Turbine); t != nil {
		for _, id := range cat.Models[t.Model].Kinds {
			if s.has(cat.Kinds[id].Component) {
				own = append(own, id)
			} else {
				foreign = append(foreign, id)
			}
		}
	}
	return &share{sample.KindsOf(own...), sample.KindsOf(foreign...)}
}

// newStrays returns those of a turbine or, given a source's name, those that this has sent.
func newStrays(notes Notes, turbine int, source string) FieldKinds {
	return FieldKinds{notes: notes, key: NoteKey("stray kinds " + strconv.Itoa(turbine) + " " + source)}
}

// others returns the kinds that another gateway has been the last to send. It is safe for concurrent use.
func (g *gateway) others() sample.Kinds {
	share, strays := g.share.Load(), g.strays.all()
	return g.fields.all().Or(share.own.And(strays)).Or(share.foreign.Minus(strays))
}

// takeOver notes that the source is the last to have sent some kinds.
func (g *gateway) takeOver(kinds sample.Kinds) {
	share, strays, now := g.share.Load(), g.strays.all(), sample.Now()
	g.fields.remove(kinds.And(g.fields.all()), now)
	g.strays.remove(kinds.And(share.own).And(strays), now)
	g.strays.Add(kinds.And(share.foreign).Minus(strays), now)
	g.ownStrays.Add(kinds.And(share.foreign).Minus(g.ownStrays.all()), now)
}
