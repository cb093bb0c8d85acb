//go:build known

package opcua

import (
	"testing"
	"testing/synctest"
)

func TestKnownALoneSteadyValueLiesBeforeItsFirstChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { (&plant{lag: 1.5}).checkOil(t, t.Errorf) })
}
