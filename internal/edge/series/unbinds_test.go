package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
)

func TestABirthCanBeUnboundThoughNoLogInReachHasIt(t *testing.T) {
	unbind := func(s *lastvalue.Sensor) *lastvalue.Notice { return s.Outlast(1, t0, t0+second, t0+second) }
	expect(t, len(Unbinds(nil, Shape{Sensors: 2, OnChange: true}, unbind)), 2)
}
