package check

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// checkEvents compares each machine's event log with the switches' changes (promise 12).
func (j *judge) checkEvents() {
	for i, log := range j.Events {
		if i > 0 && slices.EqualFunc(log.Events, j.Events[0].Events, func(a, b api.TurbineEvent) bool { return a.Time == b.Time && a.Text == b.Text }) {
			continue
		}
		for _, g := range j.Gateways {
			for _, kind := range j.Kinds {
				if sent := j.sent[sensor{g.Turbine, kind.Name, 1}]; kind.OnChange && sent != nil {
					j.checkSwitch(log, g.Turbine, sent)
				}
			}
		}
	}
}

func (j *judge) checkSwitch(log api.EventLog, turbine int, sent []*sentSample) {
	name := sent[0].Kind
	listed := map[record.Time]bool{}
	for _, e := range log.Events {
		if e.Turbine != turbine || e.Sensor != name {
			continue
		}
		j.result.Features["events"]++
		t := record.Time(e.Time)
		past := within(sent, 0, t)
		if len(past) == 0 {
			j.find(12, "false-event", turbine, "turbine %d at %s: %q, before anything was sent", turbine, j.clock(t), e.Text)
			continue
		}
		change := past[len(past)-1]
		listed[change.time()] = true
		isDated := change.time() == t || e.After != 0 && record.Time(e.After) <= change.time() || e.Was == nil
		if change.Value != float64(e.Value) || !isDated || e.Was != nil && *e.Was == e.Value {
			j.find(12, "false-event", turbine, "turbine %d at %s: %q, and the last report was of %v; %s", turbine, j.clock(t), e.Text, change.Value, j.journey(change.message))
		}
	}
	// No gap excuses a change that the farm took, unless one that it may lack came just before.
	for i := 1; i < len(sent); i++ {
		s := sent[i]
		isDue := s.taken() && sent[i-1].taken() && s.Value != sent[i-1].Value && s.time() <= record.Time(log.Until)
		if isDue && !listed[s.time()] {
			j.find(12, "missed-event", turbine, "turbine %d: %s went to %v; %s", turbine, name, s.Value, j.journey(s.message))
		}
	}
}
