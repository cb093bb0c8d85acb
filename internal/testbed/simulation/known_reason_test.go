//go:build known

package simulation

import "testing"

// The farm has made up for the damage long before the new disk, so every sample has a good copy throughout.
func TestKnownSilenceBesideDamageBeforeANewDisk(t *testing.T) {
	playSilenceBesideDamage(t, 100_000, 150_000)
}
