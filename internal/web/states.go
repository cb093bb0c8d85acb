package web

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// healthKeeps is how long the farms' health serves for the states, so that a flood of alerts doesn't have it asked for each.
const healthKeeps = 1500 * time.Millisecond

// stateMaker works out the turbines' states for the webhooks that keep them at a broker.
type stateMaker struct {
	*Server
	mu    sync.Mutex
	at    time.Time
	fleet model.Fleet
}

// States returns what gives each turbine's state as this machine knows it.
func (s *Server) States() notify.States { return (&stateMaker{Server: s}).states }

func (m *stateMaker) health(ctx context.Context) (model.Fleet, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.at) > healthKeeps {
		fleet, err := m.Backend.Fleet(ctx)
		if err != nil {
			return fleet, err
		}
		m.fleet, m.at = fleet, time.Now()
	}
	return m.fleet, nil
}

func (m *stateMaker) states(ctx context.Context, hook *model.Webhook) ([]api.TurbineState, <-chan struct{}, error) {
	config, err := m.Config()
	if err != nil {
		return nil, nil, err
	}
	fleet, err := m.health(ctx)
	if err != nil {
		return nil, nil, err
	}
	changed := m.Backend.Feed().Next()
	active, err := m.Backend.Alerts(ctx, model.Query{Active: new(true), Severity: hook.Severity})
	if err != nil {
		return nil, nil, err
	}
	slices.SortFunc(active, worstFirst)
	type place struct{ farm, turbine int }
	alerts := map[place][]*model.Alert{}
	for i := range active {
		if a := &active[i]; hook.Takes(&a.Alert) {
			at := place{a.Farm, a.Key.Turbine}
			alerts[at] = append(alerts[at], a)
		}
	}
	var states []api.TurbineState
	summary := m.describeFleet(fleet)
	for i := range summary.Farms {
		f := &summary.Farms[i]
		farm, heard := config.Catalog.Farm(f.ID), fleet.Farm(f.ID)
		if farm == nil || !hook.TakesFarm(f.ID) {
			continue
		}
		tested := m.testedTurbines(config, farm, &heard, hook)
		add := func(turbine int, name string, isTested bool) {
			state := api.TurbineState{Farm: f.ID, Turbine: turbine, Name: name, Watched: f.Alerting}
			if summary.Problem != "" {
				state.Watched = api.AlertingUnknown
			} else if state.Watched == api.AlertingYes && !isTested {
				state.Watched = api.AlertingNo
			}
			states = append(states, m.withAlerts(state, alerts[place{f.ID, turbine}]))
		}
		add(0, farm.Name, len(tested) > 0)
		for _, turbine := range farm.Turbines {
			add(turbine.ID, turbine.Name, slices.Contains(tested, turbine.ID))
		}
	}
	return states, changed, nil
}

func worstFirst(a, b model.Alert) int {
	return cmp.Or(cmp.Compare(b.Severity, a.Severity), cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID(), b.ID()))
}

// testedTurbines has those that are watched by some rule that could ring at a webhook.
func (s *Server) testedTurbines(config *records.Config, farm *catalog.Farm, heard *model.Farm, hook *model.Webhook) (all []int) {
	for _, turbine := range farm.Turbines {
		all = append(all, turbine.ID)
	}
	return without(all, notWatched(all, config, records.Shelves(s.Backend.Shelves()).InForce(sample.Now()), heard, func(rule *records.Rule) bool {
		tests := rule.Plan.Tests
		return hook.TakesRule(rule.ID) && (len(tests) == 0 || tests[len(tests)-1].Severity >= hook.Severity)
	}))
}

// withAlerts completes a state with its active alerts, the worst first.
func (s *Server) withAlerts(state api.TurbineState, alerts []*model.Alert) api.TurbineState {
	state.State = map[string]string{api.AlertingYes: api.StateOK, api.AlertingNo: api.StateUnwatched, api.AlertingUnknown: api.StateUnknown}[state.Watched]
	state.Alerts = []api.StateAlert{}
	for _, one := range alerts {
		if s.alerts.IsShelved(one) {
			state.Shelved++
			continue
		}
		if state.Active++; one.Ack == nil {
			state.Unacked++
		}
		if len(state.Alerts) < notify.Listed {
			a := s.Describe(one)
			state.Alerts = append(state.Alerts, api.StateAlert{
				ID: a.ID, Rule: a.Rule, RuleName: a.RuleName, Severity: a.Severity, Time: a.Time, Reading: a.NamedReading(), Message: a.Message, Standing: a.Standing, Acked: a.Ack != nil,
			})
			state.State = state.Alerts[0].Severity
		}
	}
	return state
}
