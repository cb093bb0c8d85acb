package hq

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A farm keeps its own copy of each version of a rule and of the catalogue, and gateways
// keep the ids of sensors. So before a connection brings a farm any configuration, headquarters
// makes sure that those numbers mean the same at both ends, and gives out new ones if they don't.

// mendEvery bounds how often one farm can make headquarters give out new versions.
const mendEvery = 20 * sample.Second

// agree compares what the farm runs with what it should, and then lets the steward supply it.
// before is the farm's record as the connection found it.
func (s *session) agree(hello *records.Hello, before farmRecord) error {
	config := s.Config()
	if config == nil {
		return errCatchingUp
	}
	var err error
	switch {
	case hello.Config == 0:
	case hello.Level() < records.Release:
		err = s.followRelease(hello.Level(), before.Release)
	case hello.Digest != config.At(s.farm).Recite().Config.Digest || hello.Config != config.Version:
		err = s.compare(before)
	}
	if err != nil {
		return err
	}
	return s.tell(func() error {
		t := &s.steward
		if t.record.Release != hello.Level() || t.record.Clash != "" {
			t.record.Release, t.record.Clash, t.storedAt = hello.Level(), "", 0
		}
		t.agreed = true
		return s.supply()
	})
}

// followRelease is for a farm that can't say what it runs. Release 0.1.0 must give up the rules
// that it has misread, and its successor needs those, and all that it dropped.
func (s *session) followRelease(release, earlier int) error {
	return s.update(s.ctx, func(b *archive.Batch) error {
		config, err := s.readConfig()
		if err != nil {
			return err
		}
		if release != earlier && (earlier == 1 || len(config.At(s.farm).For(release).Rules) < len(config.Rules)) {
			reissue(b, config)
		}
		return nil
	})
}

// compare has the farm say what it runs, and returns once the next configuration will put that right.
func (s *session) compare(before farmRecord) error {
	s.send(&records.Down{Recite: true})
	var said *records.Recital
	select {
	case said = <-s.recital:
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	mended, compared := before.Mended, 0
	for ok := true; ok; ok = chans.Sleep(s.ctx, stewardEvery) {
		if config := s.Config(); config == nil || config.Version == compared || isRecent(mended) {
			continue
		}
		var m mending
		if err := s.changeLineage(s.ctx, func(b *archive.Batch, _ *lineage, config *records.Config) (err error) {
			compared = config.Version
			m, err = s.mend(b, config, said, before.Config)
			return err
		}); err != nil {
			return err
		}
		if m.changed {
			mended = sample.Now()
		}
		if err := s.tell(func() error { return s.noteMending(m, mended, said.Config.Version) }); err != nil || m.clash == "" {
			return err
		}
	}
	return context.Cause(s.ctx)
}

func isRecent(mended sample.Time) bool {
	return sample.Span{From: mended, To: mended + mendEvery}.Has(sample.Now())
}

// mending is what came of one comparison.
type mending struct {
	changed bool   // There are new versions.
	lost    bool   // The farm has had changes that headquarters has lost.
	clash   string // Why it must have no configuration, in plain words.
}

func (s *session) noteMending(m mending, mended sample.Time, version int) error {
	if m == (mending{}) {
		return nil
	}
	record := &s.steward.record
	record.Mended, record.Clash = mended, m.clash
	if m.lost {
		record.Lost, record.LostAt = version, sample.Now()
	}
	s.log.Warn("a farm's configuration is not what its version says", "farm", s.farm, "version", version, "lost", m.lost, "clash", m.clash)
	return s.record(s.ctx, &archive.Batch{})
}

// mend adds to a batch the versions that will replace all that the farm has wrong.
// confirmed is the version that headquarters had seen the farm reach.
func (s *session) mend(b *archive.Batch, config *records.Config, said *records.Recital, confirmed int) (mending, error) {
	lost, err := s.lostKinds(said)
	if err != nil {
		return mending{}, err
	}
	kinds, clashes, err := config.Catalog.Adopt(lost)
	if err != nil {
		return mending{}, fmt.Errorf("the farm's catalogue: %w", err)
	}
	if err := s.noteLostMembers(b, kinds, lost); err != nil {
		return mending{}, err
	}
	ahead, differs, err := s.overlap(config, said)
	if err != nil {
		return mending{}, err
	}
	adopts := !bytes.Equal(records.Marshal(kinds), records.Marshal(config.Catalog.Kinds))
	// Below the floor, all has been renumbered already. A version that is ahead of the clock can't be overtaken.
	sinceFloor := config.Floor <= said.Config.Version && said.Config.Version <= max(config.Version, floorAt(sample.Now())-1)
	m := mending{clash: clashText(s.farm, clashes, config.Catalog, said.Kinds)}
	m.lost = sinceFloor && (ahead || (differs || adopts || len(clashes) > 0) && confirmed < said.Config.Version)
	m.changed = m.lost || adopts || sinceFloor && differs

	next := *config
	next.Catalog = new(*config.Catalog)
	next.Catalog.Kinds = kinds
	if m.lost {
		s.renumber(b, &next)
	} else if m.changed {
		reissue(b, &next)
	}
	return m, nil
}

// overlap reports whether the farm has a version that is yet to be given out here, and whether it has today's with another content.
func (s *session) overlap(config *records.Config, said *records.Recital) (ahead, differs bool, err error) {
	compare := func(theirs, ours records.Print) {
		ahead = ahead || theirs.Version > ours.Version
		differs = differs || theirs.Version == ours.Version && theirs.Digest != ours.Digest
	}
	ours := config.At(s.farm).Recite()
	compare(said.Config, ours.Config)
	compare(said.Catalog, ours.Catalog)
	for _, theirs := range said.Rules {
		var last model.RuleChange
		var decodeErr error
		err := s.archive.ScanBack(index.Rules.Range(uint64(theirs.ID)), func(_, value []byte) bool {
			decodeErr = records.Unmarshal(value, &last)
			return false
		})
		if err = cmp.Or(err, decodeErr); err != nil {
			return false, false, err
		}
		compare(theirs, last.Rule.At(s.farm).Print())
	}
	return ahead, differs, nil
}

// reissue gives the configuration, its catalogue and its rules their next versions, with the same content.
func reissue(b *archive.Batch, config *records.Config) {
	putEdit(b, config, newVersions(config, "headquarters", func(version int) int { return version + 1 }), config.Version+1)
}

// newVersions returns an edit that changes only the versions of the catalogue and of every rule.
func newVersions(config *records.Config, by string, next func(version int) int) model.Edit {
	e := model.Edit{Catalog: new(*config.Catalog)}
	e.Catalog.Version = next(e.Catalog.Version)
	for _, rule := range config.Rules {
		rule.Version, rule.Catalog = next(rule.Version), e.Catalog.Version
		e.Rules = append(e.Rules, model.RuleChange{Rule: rule, What: model.RuleRechecked, By: by, At: sample.Now()})
	}
	return e
}

func clashText(farm int, clashes []sample.KindID, ours *catalog.Catalog, theirs []catalog.Kind) string {
	if len(clashes) == 0 {
		return ""
	}
	var pairs []string
	for _, id := range clashes[:min(len(clashes), 20)] {
		pairs = append(pairs, fmt.Sprintf("%q has the id of its %.80q", ours.Kinds[id].Name, theirs[id].Name))
	}
	return fmt.Sprintf("farm %d gets no change of rules, catalogue or users, since it has sensors that headquarters has lost: %s. "+
		"Import the sensor sheet without the first of each pair, wait until this message has gone, and import it whole again", farm, strings.Join(pairs, ", and "))
}

// withheld says why a farm of an earlier release doesn't run some rules.
func withheld(config *records.Config, farm, release int) (statuses []records.RuleStatus) {
	why := fmt.Sprintf("the farm runs release 0.%d.0, which can't run this rule: upgrade its edges", release)
	for _, rule := range config.Rules {
		if release == 0 || rule.At(farm).RunsOn(release) {
			continue
		}
		if turbines := rule.Plan.Watched(config.Catalog, farm); len(turbines) > 0 {
			statuses = append(statuses, records.RuleStatus{Rule: rule.ID, Version: rule.Version, Blind: map[string][]int{why: turbines}})
		}
	}
	return statuses
}
