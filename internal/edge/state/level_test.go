package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestOnlyTheTimeBeforeAnUpgradeIsJudgedAsItWas(t *testing.T) {
	l := newLedger(t, hot, "a")
	if got := l.Levelled(); got != 0 {
		t.Errorf("a new farm judges as an old one until %v", got)
	}
	l.Level = 0
	if got := l.Levelled(); got != sample.Forever {
		t.Errorf("an old farm does only until %v", got)
	}
	l.apply(sample.Minute, state.Command{Level: state.Level3})
	l.apply(sample.Hour, state.Command{Level: state.Level3})
	if got := l.Levelled() - t0; got != 65*second {
		t.Errorf("one that was upgraded at 60 s does until %v s", got.Seconds())
	}
}
