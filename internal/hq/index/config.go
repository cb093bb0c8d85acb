package index

import (
	"bytes"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const firstVersion = 1

// firstConfig is in force until the first edit. It has the reference turbine and no farms.
func firstConfig() *records.Config {
	return &records.Config{Version: firstVersion, Catalog: catalog.Reference(0, 0)}
}

// IsLatest is the condition that no edit has followed a configuration.
func IsLatest(config *records.Config) archive.Condition {
	if config.Version == firstVersion {
		return archive.Condition{Key: ConfigVersion.Key(), Absent: true}
	}
	return archive.Condition{Key: ConfigVersion.Key(), Value: records.Marshal(config.Version)}
}

// PutEdit adds an edit to a batch, on condition that config is still the latest.
func PutEdit(b *archive.Batch, config *records.Config, e model.Edit, version int) {
	Set(b, ConfigVersion.Key(), version)
	if e.Access != nil {
		Set(b, Access.Key(), e.Access)
	}
	if config.Version == firstVersion {
		first := firstConfig()
		Set(b, Catalogs.Key(uint64(first.Catalog.Version)), first.Catalog)
	}
	if e.Catalog != nil {
		Set(b, Catalogs.Key(uint64(e.Catalog.Version)), e.Catalog)
	}
	before := map[int]*records.Rule{}
	for _, change := range e.Rules {
		if i, ok := slices.BinarySearchFunc(config.Rules, change.Rule.ID, func(r records.Rule, id int) int { return r.ID - id }); ok {
			before[change.Rule.ID] = &config.Rules[i]
		}
	}
	for _, change := range e.Rules {
		change.Rule.Follow(before[change.Rule.ID])
		before[change.Rule.ID] = &change.Rule
		Set(b, Rules.Key(uint64(change.Rule.ID), uint64(change.Rule.Version)), change)
	}
	b.If = append(b.If, IsLatest(config))
}

// Advance returns the configuration after some of the records that PutEdit writes. They may
// be one batch, or all that were ever written; a configuration that has them stays as it is.
func Advance(config *records.Config, pairs []archive.Pair) (*records.Config, error) {
	var e model.Edit
	version, life := config.Version, struct{ Floor int }{config.Floor}
	for _, pair := range pairs {
		var err error
		switch Table(pair.Key[0]) {
		case ConfigVersion:
			err = records.Unmarshal(pair.Value, &version)
		case Lineage:
			err = records.Unmarshal(pair.Value, &life)
		case Access:
			err = records.Unmarshal(pair.Value, &e.Access)
		case Catalogs:
			e.Catalog = &catalog.Catalog{}
			err = records.Unmarshal(pair.Value, e.Catalog)
		case Rules:
			e.Rules = append(e.Rules, model.RuleChange{})
			err = records.Unmarshal(pair.Value, &e.Rules[len(e.Rules)-1])
		}
		if err != nil {
			return nil, err
		}
	}
	if version <= config.Version {
		return config, nil
	}
	next := e.Apply(config)
	next.Version, next.Floor = version, life.Floor
	return next, nil
}

// ReadConfig puts the configuration together from the latest version of each record.
// The version is read first, so an edit that comes meanwhile is applied again, whole.
func ReadConfig(from Reader) (*records.Config, error) {
	var latest []archive.Pair
	for _, table := range []Table{ConfigVersion, Lineage, Access, Catalogs, Rules} {
		if err := from.ScanBack(table.Range(), func(key, value []byte) bool {
			if table != Rules || len(latest) == 0 || !bytes.HasPrefix(latest[len(latest)-1].Key, table.Key(Number(key))) {
				latest = append(latest, archive.Pair{Key: slices.Clone(key), Value: slices.Clone(value)})
			}
			return table == Rules
		}); err != nil {
			return nil, err
		}
	}
	return Advance(firstConfig(), latest)
}
