package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of the farm's own sensors. The last of each farm's turbines is a substation, which alone has the grid's voltages.

func addSubstations(cat *catalog.Catalog) {
	voltage := sample.KindID(slices.IndexFunc(cat.Kinds, func(k catalog.Kind) bool { return k.Name == "grid voltage" }))
	cat.Kinds[voltage].OfFarm = true
	cat.Models[0].Kinds = slices.DeleteFunc(cat.Models[0].Kinds, func(id sample.KindID) bool { return id == voltage })
	cat.Models = append(cat.Models, catalog.Model{Name: "substation", Kinds: []sample.KindID{voltage}})
	for _, farm := range cat.Farms {
		last := &farm.Turbines[len(farm.Turbines)-1]
		last.Station, last.Name, last.Model = true, "substation", len(cat.Models)-1
	}
}

func (s *script) withSubstation(rules ...rule) { s.rules, s.turbines, s.substation = rules, 4, true }

func (s *script) dip(at, length sample.Time) {
	s.events = append(s.events, sim.Event{Type: sim.Step, Kind: "grid voltage", Value: 300, Farm: 1, Turbine: s.turbines, At: at, For: length})
}

var hotAfterADip = rule{"after a dip", "read nacelle temp | only within 15s after grid voltages below 400 V | rolling max 200ms | alert if above 70 | snapshot only power", rawLimit.anomaly}

func TestAlertsGoByTheSubstationHoweverLateItsSamples(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.withSubstation(hotAfterADip)
		s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: s.turbines, At: 25 * second, For: 20 * second})
		s.dip(5*second, second)
		s.dip(30*second, second)
		s.trip(hotAfterADip, 1, 1, 8*second)
		s.trip(hotAfterADip, 1, 2, 23*second) // That is after no dip.
		s.trip(hotAfterADip, 1, 3, 33*second)
		play(t, s, nil, completeAlerts(2))
	})
}

func TestEachSortOfRuleOnASubstationWhileAnEdgeFails(t *testing.T) {
	low := rule{"low", "read grid voltages | group by turbine | alert if below 400 V | snapshot only power from whole farm", sim.Event{}}
	saves := rule{"saves", "read nacelle temp | alert if above 70 | snapshot only grid voltages", rawLimit.anomaly}
	across := rule{"across", "read nacelle temp | only while grid voltages below 400 V | rolling max 200ms | group by farm | take highest | alert if above 70", rawLimit.anomaly}
	for machine := 1; machine <= 3; machine++ {
		s := small()
		s.withSubstation(hotAfterADip, low, saves, across)
		s.dip(5*second, 6*second)
		s.trip(saves, 1, 2, 8*second)
		s.add(fault{kind: kill, farm: 1, machine: machine, at: 12 * second, length: never})
		t.Run("", func(t *testing.T) { play(t, s, nil, completeAlerts(4)) })
	}
}
