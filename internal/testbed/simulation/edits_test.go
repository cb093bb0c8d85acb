package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// change is an edit of what a rule tests. It took effect on a farm in its span: after it was asked
// for, and before any of its edges showed it. A script changes each rule once at most.
type change struct {
	sample.Span
	farm, rule int
	text       string // Empty if the rule was removed.
}

type changes struct {
	mu  sync.Mutex
	all []*change
}

// changeRule gives a rule a new text, or removes it, and watches each farm take that up.
func (r *run) changeRule(id int, text string) {
	hq := r.groups[0].api
	r.insist(func() error {
		if text == "" {
			return hq.RemoveRule(r.ctx, id)
		}
		_, err := hq.ChangeRule(r.ctx, id, api.RuleRequest{Text: text, Confirm: true})
		return err
	})
	r.changes.mu.Lock()
	defer r.changes.mu.Unlock()
	for _, g := range r.groups[1:] {
		c := &change{sample.Span{From: sample.Now(), To: sample.Forever}, g.farm, id, text}
		r.changes.all = append(r.changes.all, c)
		for _, m := range g.machines {
			r.work.Go(func() { r.awaitChange(m, c) })
		}
	}
}

func (r *run) awaitChange(m *machine, c *change) {
	for ; r.ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		rules, err := m.api.Rules(r.ctx)
		i := slices.IndexFunc(rules, func(rule api.Rule) bool { return rule.ID == c.rule })
		if err == nil && (i < 0 && c.text == "" || i >= 0 && rules[i].Text == c.text) {
			r.changes.mu.Lock()
			defer r.changes.mu.Unlock()
			c.To = min(c.To, sample.Now())
			return
		}
	}
}

// changeOf returns a rule's change on a farm, or nil.
func (r *run) changeOf(farm, rule int) *change {
	r.changes.mu.Lock()
	defer r.changes.mu.Unlock()
	for _, c := range r.changes.all {
		if c.farm == farm && c.rule == rule {
			return new(*c)
		}
	}
	return nil
}
