package state

import (
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// picture is what an alert has asked of its cut. In a storm, one message trips many sensors of a kind, and they all ask the same.
type picture struct {
	of               pictureKey
	parts            []plan.Part
	past             *Past
	onChange, isOwed bool
}

type pictureKey struct {
	watch                int
	key                  plan.Key
	time, dataFrom, lead sample.Time
	snapshot             string
}

// wantPicture widens an alert's cut, unless the alert before it has done that.
func (a *applier) wantPicture(alert *Alert, lead sample.Time) *picture {
	of := pictureKey{alert.Watch, alert.Key, alert.Time, alert.DataFrom, lead, alert.Snapshot}
	of.key.Sensor = min(of.key.Sensor, 1)
	p := &a.lastPicture
	if p.of != of {
		parts, onChange := a.partsOf(alert, lead)
		a.wantRegained(alert.Snapshot, a.Rules[alert.Watch].ID, parts)
		p.of, p.parts, p.onChange = of, parts, onChange
		p.isOwed = a.owesLate(p.parts)
		p.past = a.want(alert.Snapshot, cut.Want{Rule: a.Rules[alert.Watch].ID}, p.parts)
	}
	return p
}
