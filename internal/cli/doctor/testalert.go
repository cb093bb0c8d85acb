package doctor

import (
	"cmp"
	"context"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/net/enrol"
)

const (
	testCheck   = "test alert"
	raiseWithin = 30 * time.Second
	// saveWithin is a little over the time in which every alert is promised a record.
	saveWithin = 5*time.Minute + 15*time.Second
)

// testAlert has headquarters add a rule that fires at once, follows its alert until that
// is saved, and has the rule removed.
func (d *doctor) testAlert() {
	farm := cmp.Or(d.Farm, d.machine.Farm)
	if farm == 0 {
		d.found(Failure, testCheck, "Add --farm NUMBER.", "not started: at headquarters it needs a farm")
		return
	}
	if d.fleet == nil {
		d.found(Failure, testCheck, "Put right what fails above.", "not started: the service does not answer")
		return
	}
	registrar := enrol.NewClient(d.creds, d.registrars()...)
	test, err := registrar.StartTest(d.ctx, enrol.TestRequest{Farm: farm, Turbine: d.Turbine})
	if err != nil {
		d.found(Failure, testCheck, "Check --farm and --turbine, and put right what fails above.", "not started: %s", err)
		return
	}
	defer func() {
		if err := registrar.EndTest(context.WithoutCancel(d.ctx), farm); err != nil {
			d.found(Warning, testCheck, "Run the test again later, or remove the rule at headquarters.", "rule %d is still there: %s", test.Rule, err)
		}
	}()
	d.good(testCheck, "headquarters has added rule %d, on the %s of turbine %d", test.Rule, test.Sensor, test.Turbine)

	alert := d.await(test.Rule, raiseWithin, func(a api.Alert) bool { return a.Snapshot != "" })
	if alert.Snapshot == "" {
		d.found(Failure, testCheck, "Check the link, and that this turbine sends that sensor. --turbine tries another.", "the rule has not fired")
		return
	}
	d.good(testCheck, "raised %s; waiting for the 30 s after it", alert.ID)
	switch alert = d.await(test.Rule, saveWithin, func(a api.Alert) bool { return a.Saved != 0 }); alert.State {
	case api.Complete:
		d.good(testCheck, "saved at headquarters, complete, as snapshot %s", alert.Snapshot)
	case api.Partial:
		d.found(Warning, testCheck, `At headquarters, "windsnap snapshot status `+alert.ID+`" lists what is missing. A turbine must have been sending for 30 s.`,
			"saved at headquarters, but partial, as snapshot %s", alert.Snapshot)
	default:
		d.found(Failure, testCheck, `Run "windsnap doctor" here and at headquarters.`, "it has not been saved")
	}
}

// await returns a rule's alert once it passes a test, or as it last stood when the time ran out.
func (d *doctor) await(rule int, limit time.Duration, done func(api.Alert) bool) (alert api.Alert) {
	ctx, cancel := context.WithTimeout(d.ctx, limit)
	defer cancel()
	for {
		// A machine that is failing over is asked again.
		if found, _ := d.api.Alerts(ctx, client.AlertSearch{AlertFilter: client.AlertFilter{Rule: rule}}); len(found) > 0 {
			if alert = found[len(found)-1]; done(alert) {
				return alert
			}
		}
		select {
		case <-time.After(250 * time.Millisecond):
		case <-ctx.Done():
			return alert
		}
	}
}
