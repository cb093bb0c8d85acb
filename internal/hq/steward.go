package hq

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	stewardEvery = 500 * time.Millisecond
	// configEvery is the least time between two configurations.
	configEvery = sample.Second
	// recordEvery is how often a link's record is written even if it says nothing new.
	recordEvery = 5 * sample.Second
	// What the farm has not confirmed is sent again after a pause that doubles from
	// firstResend to lastResend.
	firstResend, lastResend = 4 * sample.Second, 10 * sample.Minute
	// shelfMemory is how long an expired shelf is still sent, since it may have been ended early.
	shelfMemory = 3 * 24 * sample.Hour
)

// steward is what a session knows of its farm's needs.
type steward struct {
	checked  sample.Time // For records.Relay.
	greeted  bool
	agreed   bool       // The versions that headquarters gives out next mean nothing else at the farm.
	found    index.Farm // As it was before this connection.
	record   index.Farm
	stored   []byte // The record as last written.
	storedAt sample.Time

	statusCame         sample.Time
	statusAt, healthAt sample.Time
	coverage           map[int]records.RuleStatus
	coverageAt         map[int]sample.Time

	configSent sample.Time

	config  delivery
	actions delivery
	shelved map[string]delivery
	relay   relayState
	budget  records.Budget // As last sent.

	settings settingsSupply
}

// lastWord is when a farm last owed no alert. A session writes that only now and then, and not at all once it is replaced.
type lastWord struct {
	session  uint64
	caughtUp sample.Time
}

// delivery paces the sending of one thing until the farm shows that it has it.
type delivery struct {
	version     int64
	confirmed   bool
	next, pause sample.Time
}

// due reports whether a version should be sent now, and notes that it is.
func (d *delivery) due(version int64, now sample.Time) bool {
	if version > d.version {
		*d = delivery{version: version}
	}
	if d.confirmed || now < d.next {
		return false
	}
	d.pause = min(max(2*d.pause, firstResend), lastResend)
	d.next = now + d.pause
	return true
}

// serve claims the farm for this connection, and then keeps it supplied.
func (s *session) serve() error {
	if err := s.claim(); err != nil {
		return err
	}
	ticker := time.NewTicker(stewardEvery)
	defer ticker.Stop()
	for {
		var err error
		select {
		case f := <-s.told:
			err = f()
		case <-s.wake:
			err = s.supply()
		case <-ticker.C:
			err = s.supply()
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) claim() error {
	t, began := &s.steward, sample.Time(s.heard.Load()) // A spare may have brought a copy long before.
	*t = steward{coverage: map[int]records.RuleStatus{}, coverageAt: map[int]sample.Time{}, shelved: map[string]delivery{}}
	if err := s.hq.update(s.ctx, func(b *archive.Batch) error {
		old, err := index.Get[index.Farm](s.hq.archive, index.Farms.Key(uint64(s.farm)))
		if old.Value != nil {
			if word, ok := s.hq.lastWords.Load(s.farm); ok && word.(lastWord).session == old.Value.Session {
				old.Value.CaughtUp = word.(lastWord).caughtUp
			}
			t.record, t.found = *old.Value, *old.Value
		}
		t.record.Behind, t.statusCame = t.record.Behind || !t.found.LinkUp(began), began
		t.record.Session, t.record.Up, t.record.LastContact = t.record.Session+1, true, began
		s.number.Store(t.record.Session)
		t.stored, t.storedAt = records.Marshal(t.record), began
		b.If, b.Set = []archive.Condition{old.Unchanged()}, []archive.Pair{{Key: old.Key, Value: t.stored}}
		return err
	}); err != nil {
		return err
	}
	coverage, err := index.Get[[]records.RuleStatus](s.hq.archive, index.Coverage.Key(uint64(s.farm)))
	if coverage.Value != nil {
		for _, status := range *coverage.Value {
			t.coverage[status.Rule] = status
		}
	}
	return err
}

// record writes the farm's record with a batch, unless another connection has claimed the farm.
func (s *session) record(ctx context.Context, b *archive.Batch) error {
	t, key := &s.steward, index.Farms.Key(uint64(s.farm))
	t.record.LastContact = sample.Time(s.heard.Load())
	next := records.Marshal(t.record)
	b.If, b.Set = append(b.If, archive.Condition{Key: key, Value: t.stored}), append(b.Set, archive.Pair{Key: key, Value: next})
	err := s.hq.write(ctx, b)
	if err == nil {
		t.stored, t.storedAt = next, sample.Now()
	} else if errors.Is(err, archive.ErrConflict) {
		return errReplaced
	}
	return err
}

func (s *session) recordDown() {
	if s.steward.stored == nil || errors.Is(context.Cause(s.ctx), errReplaced) {
		return
	}
	s.steward.record.Up = false
	_ = s.record(s.hq.ctx, &archive.Batch{}) // If this fails, the record soon grows too old to say "up".
}

func (s *session) greeted(hello *records.Hello) error {
	t := &s.steward
	if err := s.overtake(hello.Config); err != nil {
		return err
	}
	if v := s.hq.view(); v != nil && v.lineage.Lost(v.config, hello.Config) {
		s.log.Error("a farm runs a configuration that headquarters has lost", "farm", s.farm, "version", hello.Config)
		t.record.Lost, t.record.LostAt, t.storedAt = hello.Config, sample.Now(), 0
	}
	if t.statusAt == 0 {
		if err := s.noteRefounded(hello.Config); err != nil {
			return err
		}
	}
	t.greeted = true
	if t.statusAt == 0 && t.record.Config != hello.Config {
		t.record.Config, t.storedAt = hello.Config, 0
	}
	chans.Signal(s.wake)
	return nil
}

// status takes in the farm's report on itself. It is written at once if it must be
// acknowledged, or if someone could be waiting for it.
func (s *session) status(status *records.Status, durable bool) error {
	t := &s.steward
	var b archive.Batch
	if status.At >= t.statusAt {
		if err := s.noteRefounded(status.Config); err != nil { // A status can overtake the hello.
			return err
		}
		durable = durable || status.Config != t.record.Config || status.Owes != t.record.Behind
		t.record.Behind, t.statusCame = status.Owes, sample.Now()
		t.statusAt, t.record.Config = status.At, status.Config
		if !status.Owes {
			t.record.CaughtUp = status.At
			s.hq.lastWords.Store(s.farm, lastWord{t.record.Session, status.At})
		}
	}
	if status.Health != nil && status.At >= t.healthAt {
		t.healthAt, t.record.Health, durable = status.At, *status.Health, true
		t.record.HealthAt = sample.Now()
		if checked := restore.Checked(status.Health); checked > t.checked {
			t.checked = checked
			chans.Signal(s.wake)
		}
		if restore.NotePutBack(&t.record, status.Health) {
			s.log.Warn("a farm has been put back from disk images", "farm", s.farm, "from", t.record.PutBack.From.UTC())
			lost := t.record.PutBack
			s.work.Go(func() {
				if err := s.reconcilePutBack(lost); err != nil {
					s.end(err)
				}
			})
			chans.Signal(s.wake)
		}
	}
	if s.cover(status) {
		var list []records.RuleStatus
		for _, id := range slices.Sorted(maps.Keys(t.coverage)) {
			list = append(list, t.coverage[id])
		}
		b.Set, durable = []archive.Pair{{Key: index.Coverage.Key(uint64(s.farm)), Value: records.Pack(list)}}, true
	}
	if !durable {
		return nil
	}
	return s.record(s.ctx, &b)
}

// cover takes in what the farm's rules watch, and forgets the rules that it has stopped.
// It reports whether anything may have changed.
func (s *session) cover(status *records.Status) bool {
	t := &s.steward
	for _, rule := range status.Rules {
		if status.At >= t.coverageAt[rule.Rule] {
			t.coverage[rule.Rule], t.coverageAt[rule.Rule] = t.withEarlierLedgers(rule), status.At
		}
	}
	had := len(t.coverage)
	if config := s.hq.Config(); config != nil && status.Config >= config.Version {
		maps.DeleteFunc(t.coverage, func(id int, _ records.RuleStatus) bool { return findRule(config, id) == nil })
	}
	return len(status.Rules) > 0 || len(t.coverage) < had
}

// supply sends the farm whatever it lacks.
func (s *session) supply() error {
	t, v, now := &s.steward, s.hq.view(), sample.Now()
	if v == nil {
		return errCatchingUp
	}
	if !t.greeted {
		return s.refreshRecord(now)
	}
	if t.agreed {
		s.supplyConfig(v, now)
	}
	s.supplyShelves(v.shelves, now)
	s.supplyBudget(v, now)
	if err := s.supplySettings(now); err != nil {
		return err
	}
	if err := s.supplyActions(now); err != nil {
		return err
	}
	if err := s.supplyRelay(v, now); err != nil {
		return err
	}
	if !t.record.Behind && now-t.statusCame >= index.SilentAfter { // A status goes behind alerts, so those may be filling the link.
		t.record.Behind, t.storedAt = true, 0
	}
	return s.refreshRecord(now)
}

// refreshRecord writes the farm's record when that is due, or seems to be another connection's. The write settles whose it is.
func (s *session) refreshRecord(now sample.Time) error {
	stored, _, err := s.hq.archive.Get(index.Farms.Key(uint64(s.farm)))
	if now-s.steward.storedAt >= recordEvery || err == nil && !bytes.Equal(stored, s.steward.stored) {
		return s.record(s.ctx, &archive.Batch{})
	}
	return nil
}

func (s *session) supplyConfig(v *view, now sample.Time) {
	t := &s.steward
	if t.record.Compared != v.lineage.Floor {
		t.record.Compared, t.storedAt = v.lineage.Floor, 0
	}
	if t.record.Catalog != v.config.Catalog.Version {
		t.record.Catalog, t.storedAt = v.config.Catalog.Version, 0
	}
	spared := restore.HasLostFarm(v.config, s.farm, &t.record) || t.record.Config < v.config.Version && s.holdsBackConfig(v.config) // Its alerting must go on.
	if spared {
		s.sendAccounts(v.config)
	}
	// One configuration crosses at a time, so a burst of edits sends only some of its versions.
	if t.record.Config < v.config.Version && !spared && now-t.configSent >= configEvery && s.conn.Queued(satlink.Tail, 0) == 0 &&
		t.config.due(int64(v.config.Version), now) {
		t.configSent = now
		if issue := v.issue.to(s.farm); t.record.Refounded && t.record.Config == 0 {
			first := *issue.config
			first.Refounded = true
			s.sendPacked(newIssue(&first, issue.key).message(), satlink.Tail)
		} else {
			s.sendPacked(issue.message(), satlink.Tail)
		}
	}
}

func (s *session) supplyShelves(shelves []records.Shelf, now sample.Time) {
	var lacking []records.Shelf
	current := map[string]delivery{}
	for _, shelf := range shelves {
		if (shelf.Farm == 0 || shelf.Farm == s.farm) && now-shelf.Until < shelfMemory {
			d := s.steward.shelved[shelf.ID]
			if d.due(int64(shelf.Changed), now) {
				lacking = append(lacking, shelf)
			}
			current[shelf.ID] = d
		}
	}
	if s.steward.shelved = current; len(lacking) > 0 {
		s.send(&records.Down{Shelves: lacking})
	}
}

func (s *session) supplyActions(now sample.Time) error {
	d := &s.steward.actions
	if s.actionsChanged.Swap(false) {
		*d = delivery{}
	}
	if !d.due(0, now) {
		return nil
	}
	d.confirmed = true
	return index.Each(s.hq.archive, index.WithActions(s.farm), sample.Forever, func(rows []index.Record[index.Row]) error {
		var down records.Down
		for _, row := range rows {
			down.Actions = append(down.Actions, row.Value.Actions...)
			if row.Value.Undelivered {
				down.ByHand = append(down.ByHand, row.Value.Alert)
			}
		}
		d.confirmed = false
		s.send(&down)
		return nil
	})
}
