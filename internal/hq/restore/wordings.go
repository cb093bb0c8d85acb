package restore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Rules that were added or changed after a backup come back from the farms. They run on the whole fleet, so
// no farm's word is enough: headquarters seals their wordings as it gives them out, and takes back only those.

// SealRules returns a configuration as farms get it.
func SealRules(key string, config *records.Config) *records.Config {
	sealed, now := *config, sample.Now()
	sealed.Seal = records.Signed{At: now, Proof: proof(key, now, records.Marshal(config.Wordings()))}
	sealed.Seal.Kinds = proof(key, now, records.Marshal([]any{config.Catalog.Kinds, config.Catalog.InUse()}))
	return &sealed
}

// RegainRules adds to a batch the rules that a farm has in a later wording than headquarters. It removes only
// those that an earlier list had brought back.
// New ones that the catalogue can't run come back as removed ones, for their text, and it returns their ids.
func RegainRules(from index.Reader, b *archive.Batch, config *records.Config, farm int, said *records.Recital) (idle []int, _ error) {
	if ok, err := isOwn(from, said.Seal, records.Marshal(said.Wordings)); !ok {
		return nil, err
	}
	latest, err := index.Get[sample.Time](from, index.Regained.Key())
	if err != nil || latest.Value != nil && *latest.Value >= said.Seal.At {
		return nil, err
	}
	b.If = append(b.If, latest.Unchanged())
	index.Set(b, latest.Key, said.Seal.At)
	pasts, err := pastsOfRules(from)
	if err != nil {
		return nil, err
	}
	lastID, byName, addedAgain := config.Floor, map[string]int{}, map[string]bool{}
	for id, past := range pasts {
		if lastID = max(lastID, id); id >= config.Floor || past.added > said.Seal.At {
			addedAgain[past.last.Rule.Text] = true
		}
	}
	listed := map[int]bool{}
	for _, w := range said.Wordings {
		lastID, listed[w.ID] = max(lastID, w.ID), true
	}
	var e model.Edit
	for _, rule := range config.Rules {
		if past := pasts[rule.ID]; !past.isOwn && !listed[rule.ID] && rule.ID < config.Floor {
			rule.Version++
			e.Rules = append(e.Rules, model.RuleChange{Rule: rule, What: model.RuleRemoved, By: fmt.Sprint("farm ", farm), At: said.Seal.At})
		} else {
			byName[catalog.Fold(rule.Name)] = rule.ID
		}
	}
	words := sync.OnceValue(func() *lang.Vocabulary { return lang.NewVocabulary(config.Catalog) })
	for _, w := range said.Wordings {
		change := model.RuleChange{What: model.RuleRestored, By: fmt.Sprint("farm ", farm), At: said.Seal.At}
		past := pasts[w.ID]
		if past.added > said.Seal.At { // A disk image has given its id out again.
			lastID++
			w.ID, w.Origin, past = lastID, 0, rulePast{}
		}
		ours := &past.last.Rule
		isInForce := ours.ID != 0 && past.last.What != model.RuleRemoved
		if past.edited >= said.Seal.At || !isInForce && addedAgain[w.Text] || isInForce && ours.Name == w.Name && ours.Text == w.Text && ours.Trial == w.Trial {
			continue
		}
		if holder := byName[catalog.Fold(w.Name)]; holder != 0 && holder != w.ID {
			w.Name = fmt.Sprintf("%.60s (%d)", w.Name, w.ID)
		}
		change.Rule = records.Rule{ID: w.ID, Version: max(config.Floor, ours.Version+1), Name: w.Name, Text: w.Text, Trial: w.Trial, Catalog: config.Catalog.Version, Origin: w.Origin}
		if plan := words().Check(w.Text, nil).Plan; plan != nil {
			change.Rule.Plan = *plan
		} else if addedAgain[w.Text] {
			continue
		} else {
			if isInForce { // The backup's wording goes on.
				lastID++
				change.Rule.ID, change.Rewords = lastID, w.ID
			}
			idle, e.Rules = append(idle, change.Rule.ID), append(e.Rules, change)
			change.What, change.Rule.Version = model.RuleRemoved, change.Rule.Version+1
		}
		e.Rules = append(e.Rules, change)
	}
	if e.Rules != nil {
		index.PutEdit(b, withRules(config, e), e, config.Version+1)
	}
	return idle, nil
}

// withRules lets each rule follow itself, and so keep its origin. Its active alerts then go on at the farm.
func withRules(config *records.Config, e model.Edit) *records.Config {
	next := e.Apply(config)
	next.Version = config.Version
	return next
}

// rulePast is a rule's last change, when it was added, and when a person last changed it.
type rulePast struct {
	last          model.RuleChange
	added, edited sample.Time
	isOwn         bool // It has been added or changed here, and not only given back.
}

func pastsOfRules(from index.Reader) (map[int]rulePast, error) {
	pasts := map[int]rulePast{}
	var failed error
	err := from.Scan(index.Rules.Range(), func(_, value []byte) bool {
		var change model.RuleChange
		failed = records.Unmarshal(value, &change)
		past := pasts[change.Rule.ID]
		if past.last, past.added = change, cmp.Or(past.added, change.At); change.What != model.RuleRechecked {
			past.edited, past.isOwn = change.At, past.isOwn || change.What != model.RuleRestored
		}
		pasts[change.Rule.ID] = past
		return failed == nil
	})
	return pasts, cmp.Or(err, failed)
}

// idleText is a sentence on the rules that came back as removed ones and still are, or is empty.
func idleText(idle []int, config *records.Config) string {
	idle = slices.DeleteFunc(slices.Clone(idle), func(id int) bool {
		return slices.ContainsFunc(config.Rules, func(r records.Rule) bool { return r.ID == id })
	})
	if len(idle) == 0 {
		return ""
	}
	return fmt.Sprintf(`The catalogue here can't run its %s, whose text "windsnap rules history" has. `, api.Numbered("rule", idle))
}
