//go:build known

package scada

import "testing"

// The power is 1,500, and the wind speed is missing.
func TestKnownAnUnquotedThousandsMarkBeforeAMissingLastValue(t *testing.T) {
	if _, rows, err := imported(t, Import{}, goodLines(200)+"2024-03-06 00:00:00,1,1,500,\n"); err == nil && len(rows) > 400 && *rows[400].Mean == 1 {
		t.Error("it is stored as 1 kW")
	}
}
