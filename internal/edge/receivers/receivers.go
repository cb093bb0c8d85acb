// Package receivers tells a farm's own webhooks of alerts that can't reach headquarters.
//
// It needs no quorum. Of the edges in reach that have an alert for a receiver, and have not failed to reach that,
// the first by name tells it, and the others copy what it has told. So a message is repeated only if all of those forget it.
//
// It also keeps the turbines' states at the farm's brokers, whether or not headquarters is in reach.
package receivers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// patience is the time between looks. An alert is told at the second that finds it, so a failover's delay sends nothing.
const patience = 5 * time.Second

// longestPause leaves room in a minute for a try that gets no answer.
const longestPause = 45 * time.Second

// Told has the alerts that a receiver has heard of, and whether it last heard that they were withdrawn.
type Told map[records.AlertID]bool

// Farm is what a Teller needs of its edge.
type Farm interface {
	// Stranded lists the alerts that headquarters is not known to have, and those of some others that the farm remembers.
	Stranded(others Told) []model.Alert
	// Ask has the other edges in reach give their Teller's Answer. It leaves out those without that receiver.
	Ask(ctx context.Context, receiver string) map[string]*Answer
	Describe(*model.Alert) api.Alert
	Site() string
}

// Teller is one edge's part.
type Teller struct {
	self   string
	farm   Farm
	sender *notify.Sender

	mu        sync.Mutex
	receivers map[string]*receiver
	shows     map[string]*show
	problems  map[string]string
}

// New returns the teller of the edge with some name.
func New(self string, farm Farm, sender *notify.Sender) *Teller {
	return &Teller{self: self, farm: farm, sender: sender, receivers: map[string]*receiver{}, shows: map[string]*show{}, problems: map[string]string{}}
}

// Problems says which receivers' messages are not being delivered.
func (t *Teller) Problems() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(t.problems)))
}

func digest(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return base32.StdEncoding.EncodeToString(sum[:])[:26]
}

func label(number int, hook *model.Webhook) string {
	if hook.Name != "" {
		return fmt.Sprintf("The receiver %q of its settings", hook.Name)
	}
	return fmt.Sprintf("Receiver %d of its settings", number)
}

// Serve tells one receiver, which has some place in the settings, until ctx ends.
func (t *Teller) Serve(ctx context.Context, number int, hook model.Webhook) {
	hook.ID = digest(hook.URL, hook.Format, hook.To, hook.Severity, hook.Topic)
	r := &receiver{Teller: t, hook: hook, heard: Told{}}
	r.publish(false)
	var err error
	for pause := patience; ; {
		t.mu.Lock()
		t.receivers[hook.ID] = r
		if delete(t.problems, hook.ID); err != nil {
			t.problems[hook.ID] = fmt.Sprintf("%s is not taking the farm's alerts: %.200s", label(number, &hook), err)
		}
		t.mu.Unlock()
		if !chans.Sleep(ctx, pause) {
			return
		}
		if err, pause = r.look(ctx), min(2*pause, longestPause); !isFailure(err) {
			pause = patience
		} else if asked, ok := errors.AsType[notify.PauseError](err); ok {
			pause = min(time.Until(asked.Until), longestPause)
		}
	}
}

// receiver belongs to the goroutine that serves it, but for hook and shown.
type receiver struct {
	*Teller
	hook  model.Webhook
	shown atomic.Pointer[Answer]

	heard   Told
	seen    map[records.AlertID]bool // At the last look.
	failed  bool
	courier notify.Courier[message]
	aside   [][]records.AlertID // The alerts of messages that were refused for what they say, in the order of their next tries.
}

func isWithdrawn(a *model.Alert) bool { return a.Standing == records.Withdrawn }

func (r *receiver) isNews(heard Told, a *model.Alert) bool {
	if withdrawn, told := heard[a.ID()]; told {
		return withdrawn != isWithdrawn(a)
	}
	return !isWithdrawn(a) && a.Ack == nil && a.ByHand == nil && a.Severity >= r.hook.Severity && !r.farm.Describe(a).Shelved
}

// news is alerts that a receiver has yet to hear of, or of their withdrawal.
type news map[records.AlertID]*model.Alert

func (r *receiver) look(ctx context.Context) error {
	late := r.collect()
	alerts, seen, due := r.farm.Stranded(r.heard), map[records.AlertID]bool{}, news{}
	for i := range alerts {
		a := &alerts[i]
		if seen[a.ID()] = true; r.seen[a.ID()] && r.isNews(r.heard, a) {
			due[a.ID()] = a
		}
	}
	for _, sent := range r.courier.Unanswered() {
		for _, id := range sent.alerts {
			delete(due, id)
		}
	}
	maps.DeleteFunc(r.heard, func(id records.AlertID, _ bool) bool { return !seen[id] })
	r.seen = seen
	defer r.publish(false)
	r.confer(ctx, due)
	err := cmp.Or(r.tellAll(ctx, due), late)
	if err == nil && len(r.courier.Unanswered()) > 0 {
		return notify.ErrUnanswered
	}
	return err
}
