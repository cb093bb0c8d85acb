package listing

import (
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Subject selects alerts by what they are about. It takes their rules and catalogues to tell, so Query.Match leaves it out.
type Subject struct {
	Code      *int     // The state or alarm code that raised the alert.
	Component string   // As catalog.Fold gives it.
	Words     []string // In lower case. Each is part of the rule's name or message, the sensor's name, the code's word or a note.
	// Now, if set, has the present names of rules and sensors. Those find an alert as well as the names of its own time.
	Now *records.Config
}

// Namings returns a kind as some catalogue had it, and then as it is now, if that is known.
func Namings(then *catalog.Catalog, id sample.KindID, now *records.Config) []*catalog.Kind {
	if now == nil || now.Catalog == nil || int(id) >= len(now.Catalog.Kinds) {
		return []*catalog.Kind{&then.Kinds[id]}
	}
	return []*catalog.Kind{&then.Kinds[id], &now.Catalog.Kinds[id]}
}

// NameNow returns the present name of a rule, or "".
func (s *Subject) NameNow(rule int) string {
	if s.Now != nil {
		if i, found := slices.BinarySearchFunc(s.Now.Rules, rule, func(r records.Rule, id int) int { return r.ID - id }); found {
			return s.Now.Rules[i].Name
		}
	}
	return ""
}

// RuleOf returns the version of a rule that raised an alert, with the catalogue of its plan, or nils.
type RuleOf func(*records.Alert) (*records.Rule, *catalog.Catalog)

// TakesAnySubject reports whether it selects all.
func (s *Subject) TakesAnySubject() bool {
	return s.Code == nil && s.Component == "" && len(s.Words) == 0
}

// Has reports whether it selects an alert. One that merges sensors is about every kind that its rule reads.
func (s *Subject) Has(a *Alert, ruleOf RuleOf) bool {
	if s.TakesAnySubject() {
		return true
	}
	texts, isOfComponent := []string{a.NoteText()}, s.Component == ""
	rule, cat := ruleOf(&a.Alert)
	code, isCode := a.Code(rule, cat)
	if rule != nil && cat != nil {
		texts = append(texts, rule.Name, s.NameNow(rule.ID), rule.Plan.Message)
		var kinds []*catalog.Kind
		for _, id := range kindsOf(a.Key, &rule.Plan) {
			kinds = append(kinds, Namings(cat, id, s.Now)...)
		}
		for _, kind := range kinds {
			isOfComponent = isOfComponent || catalog.Fold(kind.Component) == s.Component
			if texts = append(texts, kind.Name); a.Key.Sensor > 0 {
				texts = append(texts, kind.SensorName(a.Key.Sensor-1))
			}
			if isCode {
				texts = append(texts, kind.WordFor(a.Value))
			}
		}
	}
	text := strings.ToLower(strings.Join(texts, "\n"))
	return isOfComponent && (s.Code == nil || isCode && code == *s.Code) &&
		!slices.ContainsFunc(s.Words, func(word string) bool { return !strings.Contains(text, word) })
}

func kindsOf(key plan.Key, p *plan.Plan) (kinds []sample.KindID) {
	if key.Sensor > 0 {
		return []sample.KindID{key.Kind}
	}
	for _, read := range p.Read {
		kinds = append(kinds, read.Kind)
	}
	return kinds
}

// WholeValue returns an alert's value, if that could be a code.
func (a *Alert) WholeValue() (int, bool) {
	if a.ByHand != nil || a.Value != math.Trunc(a.Value) || math.Abs(a.Value) > 1<<53 {
		return 0, false
	}
	return int(a.Value), true
}

// Code returns an alert's value, if that is a sensor's own reading of a state or an alarm code.
func (a *Alert) Code(rule *records.Rule, cat *catalog.Catalog) (int, bool) {
	if rule == nil || cat == nil || len(rule.Plan.Steps) > 0 || rule.Plan.SilentAt(a.Severity) ||
		!slices.ContainsFunc(kindsOf(a.Key, &rule.Plan), func(id sample.KindID) bool { return cat.Kinds[id].IsCode() }) {
		return 0, false
	}
	return a.WholeValue()
}

// NoteText returns all that people have written of an alert, in lower case, or "".
func (a *Alert) NoteText() string {
	var notes []string
	add := func(note string) {
		if note != "" {
			notes = append(notes, note)
		}
	}
	add(a.Review.Note)
	if a.ByHand != nil {
		add(a.ByHand.Note)
	}
	for _, action := range a.Notes() {
		add(action.Note)
	}
	return strings.ToLower(strings.Join(notes, "\n"))
}
