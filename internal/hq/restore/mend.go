package restore

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Mending is what came of one comparison.
type Mending struct {
	Changed bool   // There are new versions.
	Lost    bool   // The farm has had changes that headquarters has lost.
	Clash   string // Why it must have no configuration, in plain words.
}

// Mend adds to a batch the versions that will replace all that the farm has wrong.
// known is the farm's record from before this connection. mayRetire says that every machine knows of retired sensors.
func Mend(from index.Reader, b *archive.Batch, life Lineage, config *records.Config, farm int, said *records.Recital, known *index.Farm, mayRetire bool) (Mending, error) {
	lost, err := lostKinds(from, said)
	if err != nil {
		return Mending{}, err
	}
	shared, err := index.Get[catalog.Catalog](from, index.Catalogs.Key(uint64(cmp.Or(known.Catalog, said.Catalog.Version-1))))
	if err != nil {
		return Mending{}, err
	}
	sharedKinds := cmp.Or(shared.Value, &catalog.Catalog{}).Kinds
	kinds, clashes, err := config.Catalog.Adopt(lost, sharedKinds)
	if err != nil {
		return Mending{}, fmt.Errorf("the farm's catalogue: %w", err)
	}
	next := *config
	next.Catalog = new(*config.Catalog)
	next.Catalog.Kinds = kinds
	// A set grows on the whole fleet, so a farm's word is not enough, unless it has just been upgraded from a release that kept no seal.
	isSealed, err := isOwn(from, records.Signed{At: said.Seal.At, Proof: said.Seal.Kinds}, records.Marshal([]any{said.Kinds, said.InUse}))
	if err != nil {
		return Mending{}, err
	}
	if lost != nil && (isSealed || known.Release != 0 && known.Release < records.OldestPeer) {
		sets := refitting{said: said, shared: sharedKinds, clashes: clashes, mayRetire: mayRetire}
		if next, clashes, err = sets.mend(from, b, next); err != nil {
			return Mending{}, err
		}
		kinds = next.Catalog.Kinds
	}
	if err := noteLostMembers(from, b, kinds, lost); err != nil {
		return Mending{}, err
	}
	ahead, differs, err := overlap(from, config, farm, said)
	if err != nil {
		return Mending{}, err
	}
	adopts := !bytes.Equal(records.Marshal(kinds), records.Marshal(config.Catalog.Kinds))
	// Below the floor, all has been renumbered already. A version that is ahead of the clock can't be overtaken.
	sinceFloor := config.Floor <= said.Config.Version && said.Config.Version <= max(config.Version, floorAt(sample.Now())-1)
	m := Mending{Clash: clashText(farm, clashes, config.Catalog, said.Kinds)}
	m.Lost = sinceFloor && (ahead || (differs || adopts || len(clashes) > 0) && known.Config < said.Config.Version)
	m.Changed = m.Lost || adopts || sinceFloor && differs
	if m.Lost {
		renumber(b, life, &next)
	} else if m.Changed {
		reissue(b, &next)
	}
	return m, nil
}

// overlap reports whether the farm has a version that is yet to be given out here, and whether it has today's with another content.
func overlap(from index.Reader, config *records.Config, farm int, said *records.Recital) (ahead, differs bool, err error) {
	compare := func(theirs, ours records.Print) {
		ahead = ahead || theirs.Version > ours.Version
		differs = differs || theirs.Version == ours.Version && theirs.Digest != ours.Digest
	}
	ours := config.At(farm).Recite()
	compare(said.Config, ours.Config)
	compare(said.Catalog, ours.Catalog)
	for _, theirs := range said.Rules {
		var last model.RuleChange
		var decodeErr error
		err := from.ScanBack(index.Rules.Range(uint64(theirs.ID)), func(_, value []byte) bool {
			decodeErr = records.Unmarshal(value, &last)
			return false
		})
		if err = cmp.Or(err, decodeErr); err != nil {
			return false, false, err
		}
		compare(theirs, last.Rule.At(farm).Print())
	}
	return ahead, differs, nil
}

func clashText(farm int, clashes []sample.KindID, ours *catalog.Catalog, theirs []catalog.Kind) string {
	if len(clashes) == 0 {
		return ""
	}
	var pairs []string
	for _, id := range clashes[:min(len(clashes), 20)] {
		pair := fmt.Sprintf("%q has the id of its %.80q", ours.Kinds[id].Name, theirs[id].Name)
		if ours.Kinds[id].Name == theirs[id].Name && len(theirs[id].Tags) > 0 {
			pair += fmt.Sprintf(", whose last tag is %.80q", theirs[id].Tags[len(theirs[id].Tags)-1])
		}
		pairs = append(pairs, pair)
	}
	return fmt.Sprintf("farm %d gets no change of rules or catalogue, since it has sensors that headquarters has lost: %s. "+
		"Import the sensor sheet without the first of each pair, wait until this message has gone, and import it whole again", farm, strings.Join(pairs, ", and "))
}
