//go:build known

package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestKnownManyRefusedMessagesHoldUpNoOther(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
		r.hooks = &censor{RoundTripper: r.hooks, words: []string{`"turbine":1,`}}
		for i := range 70 {
			f.raise(r.alert(rule, 1, 1, sample.Now()))
			f.wait(3 * time.Second)
			if i%60 != 9 {
				continue
			}
			other := r.alert(rule, 1, 2, sample.Now())
			f.raise(other)
			if f.wait(5 * time.Second); len(hook.about(other)) != 1 {
				r.Fatalf("after %d refused messages, another is held up", i+1)
			}
		}
	})
}
