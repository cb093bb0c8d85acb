package hq_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

// manyFarms is a headquarters with 200 farms of 30 turbines, and 500 rules.
type manyFarms struct {
	*rig
	farms []*farm // But for the bystander's.
	lone  *bystander
}

func newManyFarms(b *testing.B, machines int) *manyFarms {
	m := &manyFarms{rig: &rig{TB: b, realDisk: true}}
	m.start(machines, catalog.Reference(200, 30))
	var e model.Edit
	var statuses []records.RuleStatus
	for id := 1; id <= 500; id++ {
		rule := snapshottest.Rule(b, m.cat, id, fmt.Sprint("read gearbox oil temp | rolling mean 10s | alert if above ", 95+float64(id)/100))
		e.Rules = append(e.Rules, model.RuleChange{Rule: *rule, What: model.RuleAdded})
		statuses = append(statuses, records.RuleStatus{Rule: id, Version: 1, Watched: 30, Since: sample.Now()})
	}
	m.edit(e)
	m.lone = newBystander(m.rig)
	for id := 1; id <= 200; id++ {
		if id != m.lone.identity.Farm {
			m.farms = append(m.farms, m.farm(id))
		}
	}
	m.reconnect()
	m.each(func(f *farm) {
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: m.any().Config().Version, Rules: statuses}})
	})
	return m
}

func (m *manyFarms) each(do func(*farm)) {
	var work sync.WaitGroup
	for _, f := range m.farms {
		work.Go(func() { do(f) })
	}
	work.Wait()
}

// reconnect returns when headquarters has come to the last step of every farm's welcome.
func (m *manyFarms) reconnect() {
	config, live := m.any().Config().At(1).Recite().Config, m.live()
	m.each(func(f *farm) {
		for isDone := false; !isDone; {
			f.forget()
			f.dial(live[f.identity.Farm%len(live)])
			f.post(records.Up{Hello: &records.Hello{Config: config.Version, Digest: config.Digest, Waiting: []records.AlertID{7}}})
			for !isDone && !f.pipe.isClosed() {
				time.Sleep(20 * time.Millisecond)
				isDone = slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return slices.Equal(d.Unknown, []records.AlertID{7}) })
			}
		}
	})
}

// raiseStorms has half of the farms send 300 alerts each, whose samples are yet to come.
func (m *manyFarms) raiseStorms() {
	m.each(func(f *farm) {
		var up records.Up
		for i := range 300 * (f.identity.Farm % 2) {
			up.Alerts = append(up.Alerts, *m.alert(m.lone.rule, f.identity.Farm, 1+i%30, sample.Now()+sample.Time(i)).Alert)
		}
		f.send(up)
	})
}

func busySeconds() float64 {
	return must.Get(must.Get(procfs.Self()).Stat()).CPUTime()
}

// BenchmarkManyFarms times the work that grows with the fleet. Run it with -benchtime 1x.
func BenchmarkManyFarms(b *testing.B) {
	besideLoneAlerts := func(b *testing.B, m *manyFarms, work func()) {
		m.lone.times = nil
		for b.Loop() {
			before := busySeconds()
			m.lone.during(work)
			b.ReportMetric(busySeconds()-before, "cpu-s")
		}
		b.ReportMetric(slices.Max(m.lone.times).Seconds()*1e3, "lone-max-ms")
	}
	m := newManyFarms(b, 3)
	b.Run("health", func(b *testing.B) {
		must.Get(m.any().Fleet(b.Context()))
		for b.Loop() {
			must.Get(m.any().Fleet(b.Context()))
		}
	})
	b.Run("new-rule", func(b *testing.B) {
		besideLoneAlerts(b, m, func() {
			m.rule(oilRule)
			m.each(func(f *farm) {
				down := f.awaitDown("the configuration", isConfig)
				if f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: down.Config.Version}}); f == m.farms[0] {
					b.ReportMetric(float64(len(records.Pack(down))), "link-bytes")
					b.ReportMetric(float64(len(records.Marshal(down))), "unpacked-bytes")
				}
			})
		})
	})
	m.raiseStorms()
	b.Run("return", func(b *testing.B) { besideLoneAlerts(b, m, m.reconnect) })
	b.Run("leader-dies", func(b *testing.B) {
		leader, other := m.roles()
		m.lone.connect(other, records.Hello{})
		m.powerOff(leader)
		besideLoneAlerts(b, m, func() { time.Sleep(3 * time.Second) })
	})
}
