package flow

import "testing"

func TestAnAlertNoLongerNamesInputThatHasCome(t *testing.T) {
	story(t, hot+" for 20s", func(f *farm) {
		f.cutOff(1, 5, 7)
		f.heatUp(1, 43, 200)
		f.runUntil(80)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) != 1 {
			f.t.Fatalf("it was judged without %v, want the hole", alert.Without)
		}
		f.replay(1, 5, 7)
		f.runUntil(85)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) != 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}

func TestOneLateWriteIntoASilenceLeavesOneAlertAtOnce(t *testing.T) {
	for _, rule := range []string{hot, hot + " for 1s"} {
		story(t, rule, func(f *farm) {
			f.cutOff(1, 5, 28)
			f.heatUp(1, 25, 200)
			f.runUntil(30)
			f.cutOff(1, 5, 25)
			f.list(1, 25, 28)
			f.runUntil(32)
			f.want(life{provisional}, life{provisional, withdrawn})
		})
	}
}

func TestAnAlertIsNotTakenForARepeatOfOneThatAHoleMayOverturn(t *testing.T) {
	story(t, average, func(f *farm) {
		f.cutOff(1, 5, 28)
		f.cutOff(2, 5, 40)
		f.heatUp(1, 25, 200)
		f.runUntil(35)
		f.cutOff(1, 5, 25)
		f.list(1, 25, 28)
		f.runUntil(37)
		f.want(life{provisional}, life{provisional})
	})
}
