//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md.
func TestKnownSilenceAtTheEndOfAWindowInABacklog(t *testing.T) { playFieldSeeds(t, 1200037) }
