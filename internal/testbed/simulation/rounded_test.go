package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// The gateway sends every 5 s, with times rounded to seconds. It is not declared a twin, and its second connection sends nothing.
func TestRoundedTimesInSlowMessages(t *testing.T) {
	s := draw(firstOfRoundedTwins+2, must.Get(parseKinds("line,mqtt,sparkplug,switches,faults")))
	s.gateways[0].declared.twin, s.gateways[0].twin.holds = "", sample.Hour
	play(t, s, nil, nil)
}
