package restore

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A set gets a place for each sensor that any farm has had in it, since samples are read by those. Its count is that of the farm
// whose catalogue is the latest, in whichever order they connect, unless somebody has changed it here. The rest are retired.

// lostCounts is what farms have said since a restore.
type lostCounts struct {
	// Latest is the time of the newest configuration that one has had, and Noted when it said so.
	Latest, Noted sample.Time
	Sets          map[sample.KindID]lostCount `cbor:",omitempty"`
}

// lostCount is a set's count at the restore, and what farms have made of it.
type lostCount struct{ Had, Has int }

// refitting is one farm's word on a catalogue that headquarters has lost.
type refitting struct {
	said      *records.Recital
	shared    []catalog.Kind // What both had before they parted, if that is known.
	clashes   []sample.KindID
	mayRetire bool
}

// mend returns a configuration whose sets agree with the farm's, and all the ids that clash.
func (r refitting) mend(from index.Reader, b *archive.Batch, config records.Config) (records.Config, []sample.KindID, error) {
	stored, err := index.Get[lostCounts](from, index.LostCounts.Key())
	if err != nil {
		return config, nil, err
	}
	before, now := *cmp.Or(stored.Value, &lostCounts{}), sample.Now()
	if now-before.Noted > lossShown {
		before = lostCounts{}
	}
	cat, sets, clashes := r.refit(config.Catalog, before, true)
	if hasFewer(cat, config.Catalog) && !replan(&config, cat) {
		cat, sets, clashes = r.refit(config.Catalog, before, false)
	}
	config.Catalog, b.If = cat, append(b.If, stored.Unchanged())
	index.Set(b, stored.Key, lostCounts{Latest: max(before.Latest, r.said.Seal.At), Noted: now, Sets: sets})
	return config, clashes, nil
}

func (r refitting) refit(old *catalog.Catalog, before lostCounts, mayShrink bool) (*catalog.Catalog, map[sample.KindID]lostCount, []sample.KindID) {
	cat, sets, clashes := new(*old), map[sample.KindID]lostCount{}, slices.Clone(r.clashes)
	cat.Kinds = slices.Clone(old.Kinds)
	for id, set := range before.Sets {
		sets[id] = set
	}
	for i := range r.said.Kinds {
		theirs, count := &r.said.Kinds[i], old.Kinds[i].Count
		if slices.Contains(clashes, theirs.ID) {
			continue
		}
		set, isListed := sets[theirs.ID]
		if !isListed {
			set = lostCount{count, count}
			if i < len(r.shared) {
				set = lostCount{r.shared[i].Count, r.shared[i].Count}
			}
		}
		isFarms := set.Has == count
		switch {
		case !r.mayRetire:
			count = max(count, theirs.Count)
		case !isFarms || r.said.Seal.At <= before.Latest:
		case slices.Contains(r.said.InUse, theirs.ID):
			count = theirs.Count
		default: // The farm's sensors have another id by now. That is a lost change like any other.
			count = set.Had
		}
		if !mayShrink {
			count = max(count, old.Kinds[i].Count)
		}
		if !cat.Refit(theirs, count) {
			clashes = append(clashes, theirs.ID)
			continue
		}
		if isFarms && count != set.Has {
			sets[theirs.ID] = lostCount{set.Had, count}
		}
		if r.mayRetire {
			cat.AdoptComponents(theirs)
		}
	}
	return cat, sets, clashes
}

func hasFewer(cat, old *catalog.Catalog) bool {
	return slices.ContainsFunc(cat.Kinds, func(k catalog.Kind) bool { return k.Count < old.Kinds[k.ID].Count })
}

// replan gives a configuration's rules their plans for another catalogue, unless one can't run on that.
func replan(config *records.Config, cat *catalog.Catalog) bool {
	rules, words := slices.Clone(config.Rules), lang.NewVocabulary(cat)
	for i := range rules {
		plan := words.Check(rules[i].Text, nil).Plan
		if plan == nil {
			return false
		}
		rules[i].Plan, rules[i].StandIns = *plan, nil
	}
	config.Rules = rules
	return true
}
