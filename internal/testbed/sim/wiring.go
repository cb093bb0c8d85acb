package sim

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Wiring says which gateways each turbine has.
type Wiring string

// The wirings.
const (
	// OneGateway sends the whole turbine on the batch protocol.
	OneGateway Wiring = ""
	// Split has three gateways on the batch protocol.
	Split Wiring = "split"
	// Staggered is Split, and each sensor has its own times.
	Staggered Wiring = "staggered"
	// Site is as real farms are. It has a gateway on each of three protocols, each sensor
	// has its own times, and switches report on change.
	Site Wiring = "site"
	// With OPCUA and Modbus there is no gateway: the edges read the turbines. On Modbus, no sensor is faster than 10 Hz.
	OPCUA  Wiring = "opcua"
	Modbus Wiring = "modbus"
)

// Protocol is how a gateway talks to the farm.
type Protocol string

// The protocols.
const (
	Batch     Protocol = "batch"
	Sparkplug Protocol = "sparkplug"
	Line      Protocol = "line"
	// Served is that of a turbine which the edges read.
	Served Protocol = "served"
)

// wire is one of a turbine's gateways.
type wire struct {
	protocol   Protocol
	components []string // A turbine's last gateway has all that the others don't.
}

var threeOnBatch = []wire{{Batch, []string{"vibration"}}, {Batch, []string{"converter", "grid"}}, {Batch, nil}}

var wirings = map[Wiring][]wire{
	OneGateway: {{Batch, nil}},
	Split:      threeOnBatch,
	Staggered:  threeOnBatch,
	Site:       {{Batch, []string{"vibration"}}, {Sparkplug, []string{"converter"}}, {Line, nil}},
	OPCUA:      {{Served, nil}},
	Modbus:     {{Served, nil}},
}

// Check refuses a wiring that does not exist.
func (w Wiring) Check() error {
	if wirings[w] == nil {
		return fmt.Errorf("there is no wiring called %q: choose %s, %s, %s, %s or %s, or leave it out for one gateway a turbine", w, Split, Staggered, Site, OPCUA, Modbus)
	}
	return nil
}

// IsRead reports whether the edges read the turbines themselves.
func (w Wiring) IsRead() bool { return w == OPCUA || w == Modbus }

// OwnTimes reports whether each sensor has its own times.
func (w Wiring) OwnTimes() bool { return w == Site || w == Staggered }

// Gateway returns which of a turbine's gateways, counted from 0, sends a component.
func (w Wiring) Gateway(component string) int {
	return slices.IndexFunc(wirings[w], func(g wire) bool { return g.components == nil || slices.Contains(g.components, component) })
}

// Protocol returns what a component is sent on.
func (w Wiring) Protocol(component string) Protocol { return wirings[w][w.Gateway(component)].protocol }

// Declare marks the kinds that report on change in a catalogue, or sets its rates, and returns it.
func (w Wiring) Declare(cat *catalog.Catalog) *catalog.Catalog {
	for i, kind := range cat.Kinds {
		if w == Site && kind.Class == catalog.Switch {
			cat.Kinds[i].OnChange = true
		}
	}
	for _, farm := range cat.Farms {
		for i := 0; w == Modbus && i < len(farm.Turbines); i++ {
			farm.Turbines[i].Hz = 1 / BatchEvery.Seconds()
		}
	}
	return cat
}

// Wire gives the model's turbines their gateways, which send what comes after start.
// Call it before any other use of the model, whose catalogue must have been through Declare.
func (m *Model) Wire(w Wiring, start sample.Time) {
	m.wiring, m.start = w, start
	for _, t := range m.turbines {
		if w == Modbus { // Edges poll at whole periods.
			t.Phase = 0
		}
	}
}

// Start returns the time that Wire was given.
func (m *Model) Start() sample.Time { return m.start }

// Wiring returns the turbines' wiring.
func (m *Model) Wiring() Wiring { return m.wiring }
