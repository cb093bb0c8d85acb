package index

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Known is what a search needs besides the alerts' rows.
type Known struct {
	RuleOf listing.RuleOf
	// EachRule visits every version that RuleOf could return.
	EachRule func(visit func(*records.Rule, *catalog.Catalog)) error
	// Reviews are those that release 0.1.0 stored, by snapshot.
	Reviews map[string]listing.Review
}

// Reviewed gives an alert that has no review of its own its snapshot's.
func (k *Known) Reviewed(a listing.Alert) listing.Alert {
	if a.Review == (listing.Review{}) {
		a.Review = k.Reviews[a.Snapshot]
	}
	return a
}

// condition names lists that together hold all the answers to a query. They may hold other alerts too.
type condition struct {
	terms []Term
	// sources adds the alerts of some rules, by the rule and the kind fact.
	sources map[int][]int
	word    []byte // Narrows the list of alerts that have notes.
}

func (c *condition) hasSource(f facts) bool {
	kinds := c.sources[f[ruleFact]]
	return kinds != nil && (f[kindFact] == kindUnknown || slices.Contains(kinds, f[kindFact]))
}

// holds reports whether an entry of one of its lists counts.
func (c *condition) holds(list Term, f facts, notes []byte) bool {
	if list == noted {
		return bytes.Contains(notes, c.word)
	}
	return c.sources == nil || !list.inFacts() || c.hasSource(f)
}

// lists returns those that a query has to read for it.
func (c *condition) lists(q *listing.Query) []Term {
	out := slices.Clone(c.terms)
	for _, rule := range slices.Sorted(maps.Keys(c.sources)) {
		if q.Rule == 0 || q.Rule == rule {
			out = append(out, ofRuleOn(q.Farm, rule))
		}
	}
	return out
}

func ofRuleOn(farm, rule int) Term {
	if farm != 0 {
		return ofFarmRule(farm, rule)
	}
	return ofRule(rule)
}

// addSources adds the kinds of a rule that pass a test.
func (c *condition) addSources(rule *records.Rule, cat *catalog.Catalog, q *listing.Query, passes func(*catalog.Kind) bool) {
	for _, read := range rule.Plan.Read {
		if fact := firstKind + int(read.Kind); !slices.Contains(c.sources[rule.ID], fact) && slices.ContainsFunc(listing.Namings(cat, read.Kind, q.Now), passes) {
			c.sources[rule.ID] = append(c.sources[rule.ID], kindMerged, fact)
		}
	}
}

func (k *Known) ofComponent(q *listing.Query) (condition, error) {
	c := condition{sources: map[int][]int{}}
	return c, k.EachRule(func(rule *records.Rule, cat *catalog.Catalog) {
		c.addSources(rule, cat, q, func(kind *catalog.Kind) bool { return catalog.Fold(kind.Component) == q.Component })
	})
}

func (k *Known) ofWord(word string, q *listing.Query) (condition, error) {
	c := condition{sources: map[int][]int{}, word: []byte(word)}
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), word) }
	isNumber := strings.Trim(word, "0123456789") == ""
	codes, seen := map[int]bool{}, map[*catalog.Kind]bool{}
	err := k.EachRule(func(rule *records.Rule, cat *catalog.Catalog) {
		if q.Rule != 0 && q.Rule != rule.ID {
			return
		}
		isNamed := has(rule.Name) || has(q.NameNow(rule.ID)) || has(rule.Plan.Message)
		c.addSources(rule, cat, q, func(kind *catalog.Kind) bool { return isNamed || has(kind.Name) || isNumber && kind.Count > 1 })
		for _, read := range rule.Plan.Read {
			for _, kind := range listing.Namings(cat, read.Kind, q.Now) {
				if !kind.IsCode() || seen[kind] {
					continue
				}
				seen[kind] = true
				for _, state := range kind.StateNames() {
					if (q.Code == nil || *q.Code == state.Value) && has(state.Name) {
						codes[state.Value] = true
					}
				}
			}
		}
	})
	c.terms = append(k.ofReviews(func(r listing.Review) bool { return has(r.Note) }), noted)
	for _, code := range slices.Sorted(maps.Keys(codes)) {
		c.terms = append(c.terms, ofValue(code))
	}
	return c, err
}

func (k *Known) ofReviews(passes func(listing.Review) bool) (terms []Term) {
	for _, snapshot := range slices.Sorted(maps.Keys(k.Reviews)) {
		if passes(k.Reviews[snapshot]) {
			terms = append(terms, ofSnapshot(snapshot))
		}
	}
	return terms
}

// conditionsFor returns those that a query's answers meet, and those that none of them does.
func (k *Known) conditionsFor(from Reader, q *listing.Query) (met, unmet []condition, err error) {
	for _, list := range listsFor(q) {
		met = append(met, condition{terms: []Term{list}})
	}
	if q.Component != "" {
		c, err := k.ofComponent(q)
		if met = append(met, c); err != nil {
			return nil, nil, err
		}
	}
	if q.Standing == records.Unjudged {
		if isFilled, err := Unjudged.isDone(from); err != nil {
			return nil, nil, err
		} else if isFilled {
			met = append(met, condition{terms: []Term{unjudged}})
		}
	}
	if !q.NoVerdict && q.Verdict == "" && q.Code == nil && len(q.Words) == 0 {
		return met, nil, nil
	}
	if isFilled, err := Subjects.isDone(from); err != nil || !isFilled {
		return met, nil, err
	}
	if q.NoVerdict {
		unmet = []condition{{terms: verdictLists()}}
	}
	if q.Verdict != "" {
		met = append(met, condition{terms: append(k.ofReviews(func(r listing.Review) bool { return r.Verdict == q.Verdict }), ofVerdict(q.Verdict))})
	}
	if q.Code != nil {
		met = append(met, condition{terms: []Term{ofValue(*q.Code)}})
	}
	for _, word := range slices.Compact(slices.Sorted(slices.Values(q.Words))) {
		c, err := k.ofWord(word, q)
		if met = append(met, c); err != nil {
			return nil, nil, err
		}
	}
	return met, unmet, nil
}

func verdictLists() (lists []Term) {
	for _, verdict := range api.Verdicts() {
		lists = append(lists, ofVerdict(verdict))
	}
	return lists
}

// listedRule returns the rule under which a query's answers are listed, or zero. A rule's recordings are listed under none.
func listedRule(q *listing.Query) int {
	if q.ByHand {
		return 0
	}
	return q.Rule
}

func listsFor(q *listing.Query) []Term {
	var out []Term
	add := func(wanted bool, t Term) {
		if wanted {
			out = append(out, t)
		}
	}
	is := func(have *bool, want bool) bool { return have != nil && *have == want }
	add(q.Snapshot != "" || q.State == api.Pending, ofSnapshot(q.Snapshot))
	add(q.ByHand, ByHand)
	add(q.State == api.Collecting, Open)
	add(q.State == api.Partial, partial)
	add(is(q.Active, true), Active)
	add(is(q.Shelved, true), shelved)
	add(q.Standing == records.Provisional, provisional)
	add(q.Standing == records.Withdrawn, withdrawn)
	add(q.Turbine != 0, ofTurbine(q.Turbine))
	add(listedRule(q) != 0, ofRuleOn(q.Farm, q.Rule))
	add(q.Farm != 0 && listedRule(q) == 0, OfFarm(q.Farm))
	add(q.Severity == plan.Alert, severe)
	add(q.Severity == plan.Critical, critical)
	add(is(q.Acked, true), acked)
	add(is(q.Acked, false), unacked)
	add(len(out) == 0, Every)
	return out
}
