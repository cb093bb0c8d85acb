package serve

import (
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func KeyOf(k plan.Key) api.Key {
	return api.Key{Feeder: k.Feeder, Turbine: k.Turbine, Kind: int(k.Kind), Sensor: k.Sensor}
}

// SensorName names a key's sensor, if it has one.
func SensorName(cat *catalog.Catalog, k plan.Key) string {
	if cat == nil || k.Sensor == 0 || int(k.Kind) >= len(cat.Kinds) {
		return ""
	}
	return cat.Kinds[k.Kind].SensorName(k.Sensor - 1)
}

func UTC(t sample.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }

// Vocabularies keeps that of the catalogue in force.
type Vocabularies struct {
	mu   sync.Mutex
	last *lang.Vocabulary
}

func (v *Vocabularies) Of(cat *catalog.Catalog) *lang.Vocabulary {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.last == nil || v.last.Catalog() != cat {
		v.last = lang.NewVocabulary(cat)
	}
	return v.last
}

// NewID returns a short random id that is easy to type.
func NewID(prefix string) string { return prefix + strings.ToLower(rand.Text()[:9]) }

func SpanOf(s sample.Span) api.Span {
	return api.Span{After: api.Time(s.From), Through: api.Time(s.To)}
}

func RuleOf(r *records.Rule) api.Rule {
	return api.Rule{ID: r.ID, Version: r.Version, Name: r.Name, Text: r.Text, Trial: r.Trial, Records: r.Plan.Records != nil, Test: r.Test, Catalog: r.Catalog}
}
