//go:build known

package assemble_test

import "testing"

// This is expected to fail: see known/README.md.
func TestKnownTricklesOfManyRowsAreListedOnlyBetweenSamples(t *testing.T) { ownTimesTrickle(t, 10*ms) }
