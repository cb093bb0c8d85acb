//go:build known

package simulation

import "testing"

// These are expected to fail: see known/README.md. Each is an ordinary story without the time that clockShownAt gives it.

func TestKnownNoAlertWaitsForAClock(t *testing.T) {
	for name, story := range map[string]func() *script{"backlog": stepInASlowBacklog, "outages": stepBetweenOutages} {
		t.Run(name, func(t *testing.T) { play(t, story(), nil, nil) })
	}
}
