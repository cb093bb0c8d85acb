package hq

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/net/satlink"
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
func (s *session) agree(hello *records.Hello, before index.Farm) error {
	v := s.hq.view()
	if v == nil {
		return errCatchingUp
	}
	if hello.Config != 0 && (hello.Config != v.config.Version || hello.Digest != v.issue.to(s.farm).digest()) {
		if err := s.compare(before); err != nil {
			return err
		}
	} else if hello.Config != 0 && hello.Unsealed {
		s.sendPacked(v.issue.to(s.farm).message(), satlink.Tail)
	}
	return s.tell(func() error {
		t := &s.steward
		if t.record.Release != hello.Release || t.record.Clash != "" {
			t.record.Release, t.record.Clash, t.storedAt = hello.Release, "", 0
		}
		t.agreed = true
		return s.supply()
	})
}

// compare has the farm say what it runs, and returns once the next configuration will put that right.
func (s *session) compare(before index.Farm) error {
	s.send(&records.Down{Recite: true})
	var said *records.Recital
	select {
	case said = <-s.recital:
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	mended, compared := before.Mended, 0
	for ok := true; ok; ok = chans.Sleep(s.ctx, stewardEvery) {
		if config := s.hq.Config(); config == nil || config.Version == compared || isRecent(mended) {
			continue
		}
		if err := s.takeAccounts(said); err != nil {
			return err
		}
		mayRetire := s.hello.Release >= records.Release6
		if mayRetire {
			if err := s.hq.needRelease6Everywhere(s.ctx, "a smaller count"); errors.Is(err, model.ErrRefused) {
				mayRetire = false
			} else if err != nil {
				return err
			}
		}
		var m restore.Mending
		if err := s.hq.changeLineage(s.ctx, func(b *archive.Batch, _ *restore.Lineage, config *records.Config) (err error) {
			compared = config.Version
			m, err = restore.Mend(s.hq.archive, b, s.hq.lifeNow(), config, s.farm, said, &before, mayRetire)
			return err
		}); err != nil {
			return err
		}
		if m.Changed {
			mended = sample.Now()
		}
		var isLost bool
		if err := s.tell(func() error {
			err := s.noteMending(m, mended, said.Config.Version)
			isLost = s.steward.record.Lost == said.Config.Version
			return err
		}); err != nil {
			return err
		}
		if m.Clash == "" && isLost {
			return s.regainRules(said)
		} else if m.Clash == "" {
			return nil
		}
		if config := s.hq.Config(); config != nil {
			s.sendAccounts(config)
		}
	}
	return context.Cause(s.ctx)
}

// mendAccess keeps the next configuration from reviving an account that the farm knows to have ended, or cutting off its gateways.
func (s *session) mendAccess(isMessenger bool, said *records.Recital) error {
	if err := s.overtake(said.AccessVersion); err != nil {
		return err
	}
	var had, regained hook.Audience
	err := s.hq.changeLineage(s.ctx, func(b *archive.Batch, life *restore.Lineage, config *records.Config) (err error) {
		return s.hq.changePolicy(b, func(policy *model.Policy) error {
			had = slices.Clone(policy.Webhooks)
			err = restore.MendAccess(s.hq.archive, b, life, config, policy, s.farm, isMessenger, said)
			regained = policy.Webhooks
			return err
		})
	})
	if err == nil && !reflect.DeepEqual(had, regained) {
		err = s.hq.tellMissed(had, regained, sample.Span{From: s.opened - sample.Minute, To: sample.Now()}) // Other farms connect at about the same time.
	}
	return err
}

// regainRules keeps the next configuration from stopping rules that only the farm still has.
func (s *session) regainRules(said *records.Recital) error {
	var idle []int
	if err := s.hq.changeLineage(s.ctx, func(b *archive.Batch, _ *restore.Lineage, config *records.Config) (err error) {
		idle, err = restore.RegainRules(s.hq.archive, b, config, s.farm, said)
		return err
	}); err != nil || idle == nil {
		return err
	}
	return s.tell(func() error {
		s.steward.record.IdleRules = idle
		return s.record(s.ctx, &archive.Batch{})
	})
}

func isRecent(mended sample.Time) bool {
	return sample.Span{From: mended, To: mended + mendEvery}.Has(sample.Now())
}

func (s *session) noteMending(m restore.Mending, mended sample.Time, version int) error {
	if m == (restore.Mending{}) {
		return nil
	}
	record := &s.steward.record
	record.Mended, record.Clash = mended, m.Clash
	if m.Lost {
		record.Lost, record.LostAt = version, sample.Now()
	}
	s.log.Warn("a farm's configuration is not what its version says", "farm", s.farm, "version", version, "lost", m.Lost, "clash", m.Clash)
	return s.record(s.ctx, &archive.Batch{})
}

// awaitOwnFarm holds back the welcome, and so the pieces, of a farm that headquarters has lost. This
// archive may be an empty one that a restore is about to replace, and the farm lets go of what is acknowledged.
func (s *session) awaitOwnFarm() error {
	for {
		var isLost bool
		if err := s.tell(func() error {
			v := s.hq.view()
			isLost = v != nil && restore.HasLostFarm(v.config, s.farm, &s.steward.record)
			return nil
		}); err != nil || !isLost {
			return err
		}
		if !chans.Sleep(s.ctx, stewardEvery) {
			return context.Cause(s.ctx)
		}
	}
}

// overtake renumbers if the farm is ahead.
func (s *session) overtake(version int) error {
	if config := s.hq.Config(); config == nil || version <= config.Version {
		return nil
	}
	return s.hq.changeLineage(s.ctx, func(b *archive.Batch, old *restore.Lineage, config *records.Config) error {
		restore.Overtake(b, old, s.hq.lifeNow(), config, version)
		return nil
	})
}
