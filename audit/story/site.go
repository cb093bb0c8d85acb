package story

import (
	"fmt"
	"strings"

	"github.com/windsnap/windsnap/audit/record"
)

// The cluster's shape.
const (
	HQMachines = 3
	Edges      = 5
	// BatchTurbines is how many turbines, from number 1, need a gateway's certificate.
	BatchTurbines = stormTurbines + 3
)

// The kinds of sensor. Storm turbines have only Cell and Ballast, Devices only Coolant, and the others have the rest.
const (
	Oil     = "oil temp"
	Bearing = "bearing temp"
	Nacelle = "nacelle temp"
	Brake   = "brake temp"
	Rotor   = "rotor speed"
	Power   = "power"
	Door    = "tower door"
	Pump    = "brake pump"
	Cell    = "cell voltage"
	Coolant = "coolant temp"
	Winding = "winding temp" // Only with Options.Features.
	// Ballast is load: it goes through a rule at 100 Hz, and is neither recorded nor saved.
	Ballast = "blade strain"
)

const (
	stormTurbines  = 12
	cellsOnTurbine = 500 // 6,000 detectors in all.
)

// SensorSheet is the catalogue's first half, with so many Ballast sensors on each storm turbine.
func (s *Story) SensorSheet(ballast int) []byte {
	sheet := fmt.Appendf(nil, `name,component,count,unit,hz,min,max,kind,models,on change,node,register,register type
oil temp,gearbox,1,°C,10,-50,200,,plain,,ns=1;s=oil temp {n},,
bearing temp,gearbox,2,°C,10,-50,200,,plain,,ns=1;s=bearing temp {n},,
nacelle temp,nacelle,1,°C,10,-50,200,,plain,,ns=1;s=nacelle temp {n},,
brake temp,brake,1,°C,10,-50,200,,plain,,ns=1;s=brake temp {n},,
rotor speed,rotor,1,rpm,10,0,40,,plain,,ns=1;s=rotor speed {n},,
power,grid,1,kW,10,-100,3500,,plain,,ns=1;s=power {n},,
tower door,tower,1,,1,0,1,switch,plain,yes,ns=1;s=tower door {n},,
brake pump,hydraulics,1,,1,0,1,switch,plain,yes,ns=1;s=brake pump {n},,
cell voltage,converter,%d,V,10,0,1000,,storm,,,,
blade strain,blades,%d,,100,-1000,1000,,storm,,,,
coolant temp,generator,1,°C,10,-50,200,,polled,,,holding 0,float64
`, cellsOnTurbine, ballast)
	if s.Features {
		sheet = append(sheet, "winding temp,generator,1,°C,10,-50,200,,plain,,ns=1;s=winding temp {n},,\n"...)
	}
	return sheet
}

// Controllers gives an address to each turbine that the edges read.
func (s *Story) Controllers(freeAddress func() string) map[int]string {
	addresses := map[int]string{}
	for _, t := range s.Turbines {
		if t.Protocol == record.OPCUA {
			addresses[t.Number] = "opc.tcp://" + freeAddress()
		}
	}
	for _, d := range s.Devices {
		addresses[d.Number] = "modbus://" + freeAddress()
	}
	return addresses
}

// LayoutSheet is the catalogue's second half.
func (s *Story) LayoutSheet(controllers map[int]string) []byte {
	sheet := []byte("farm,turbine,model,address,certificate\n")
	for _, t := range s.Turbines {
		model, certificate := "plain", ""
		if t.Storm {
			model = "storm"
		}
		if t.Protocol == record.OPCUA {
			certificate = "unsecured"
		}
		sheet = fmt.Appendf(sheet, "1,%d,%s,%s,%s\n", t.Number, model, controllers[t.Number], certificate)
	}
	for _, d := range s.Devices {
		sheet = fmt.Appendf(sheet, "1,%d,polled,%s,\n", d.Number, controllers[d.Number])
	}
	return sheet
}

// Rules returns the rules of every story with those options.
func (o Options) Rules() []record.Rule {
	const second = record.Second
	rules := []record.Rule{
		{
			Name: "limit", Text: "read oil temp | alert if above 95",
			Reads: Oil, Limit: 95, Severity: "alert",
			Saves: []string{Bearing, Nacelle, Brake, Rotor, Power, Door, Pump},
		},
		{
			Name: "mean", Text: "read bearing temp | group by turbine | rolling mean 2s | alert if above 95",
			Reads: Bearing, Group: record.ByTurbine, Window: 2 * second, Limit: 95, Severity: "alert",
		},
		{
			// No story has a silence of a minute. That test is here since it changes how the rule waits for input.
			Name: "hold", Text: "read nacelle temp | critical if above 70 for 2s | warn if silent for 60s",
			Reads: Nacelle, Limit: 70, Hold: 2 * second, Severity: "critical",
		},
		{
			Name: "gate", Text: "read brake temp | only while brake pump is on | alert if above 120",
			Reads: Brake, Gate: Pump, Limit: 120, Severity: "alert",
		},
		{
			Name: "switch", Text: "read tower door | warn if above 0.5",
			Reads: Door, Limit: 0.5, Severity: "warn", Saves: []string{Rotor},
		},
		{
			Name: "farm", Text: "read power | group by farm | rolling mean 1s | warn if below 550",
			Reads: Power, Group: record.ByFarm, Window: second, Limit: 550, Below: true, Severity: "warn",
		},
		{
			Name: "silent", Text: "read rotor speed | warn if silent for 8s",
			Reads: Rotor, Silent: 8 * second, Severity: "warn",
		},
		{
			Name: "storm", Text: "read cell voltage | alert if below 500",
			Reads: Cell, Limit: 500, Below: true, Severity: "alert", Storm: true,
		},
		{
			Name: "ballast", Text: "read blade strain | rolling mean 1s | alert if above 900",
			Reads: Ballast, Window: second, Limit: 900, Severity: "alert",
		},
		{
			Name: "polled", Text: "read coolant temp | alert if above 95",
			Reads: Coolant, Limit: 95, Severity: "alert", Polled: true,
		},
	}
	if o.Features {
		rules = append(rules, record.Rule{
			Name: "slow", Text: "read winding temp | alert if above 120 for 35s",
			Reads: Winding, Limit: 120, Hold: 35 * second, Severity: "alert", Saves: []string{Rotor},
		}, record.Rule{
			Name: "recording", Text: "read oil temp | record if above 95",
			Reads: Oil, Limit: 95, Records: true,
		})
	}
	for i := range rules {
		rule := &rules[i]
		rule.Clear = second
		saved := append([]string{rule.Reads}, rule.Saves...)
		rule.Text += " | clear after 1s | snapshot only " + strings.Join(saved, ", ")
	}
	return rules
}
