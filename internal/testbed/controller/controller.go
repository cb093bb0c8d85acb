// Package controller serves a farm's simulated turbines by OPC UA or Modbus TCP, for edges to read themselves.
// One port serves them all. It answers only what an edge asks, and is no general server.
package controller

import (
	"context"
	"fmt"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const mostUnits = 247

// Controller is one such server.
type Controller struct {
	Wiring sim.Wiring
	// Folder keeps its OPC UA certificate and key, which are made when they are first needed.
	Folder string
}

func (c Controller) identity() (*opcua.Identity, error) {
	if c.Wiring != sim.OPCUA {
		return nil, fmt.Errorf("the protocols are %s and %s, not %q", sim.OPCUA, sim.Modbus, c.Wiring)
	}
	return (&opcua.Client{Folder: c.Folder}).Identity()
}

// Declare adds to a catalogue the nodes or registers, and gives some of its turbines the controller's host and port.
func (c Controller) Declare(cat *catalog.Catalog, turbines []catalog.Turbine, host string) error {
	if c.Wiring == sim.Modbus {
		for i, t := range turbines {
			if t.ID > mostUnits {
				return fmt.Errorf("a farm on Modbus has %d turbines at most", mostUnits)
			}
			turbines[i].Addresses = []string{catalog.Address{Protocol: catalog.Modbus, Host: host, Unit: uint8(t.ID)}.String()}
		}
		declareRegisters(cat)
		return nil
	}
	identity, err := c.identity()
	if err != nil {
		return err
	}
	for i := range turbines {
		turbines[i].Addresses = []string{catalog.Address{Protocol: catalog.OPCUA, Host: host}.String()}
		turbines[i].Certificates = []string{opcua.Fingerprint(identity.Certificate)}
	}
	declareNodes(cat)
	return nil
}

// Serve listens on a host and port until ctx ends, and returns at once.
func (c Controller) Serve(ctx context.Context, host string, model *sim.Model, farm int) error {
	if c.Wiring == sim.Modbus {
		return startDevice(ctx, host, &device{model: model, farm: farm, sensors: sensorsOf(model.Catalog())})
	}
	identity, err := c.identity()
	if err != nil {
		return err
	}
	s := &server{model: model, farm: farm, identity: identity, address: catalog.Address{Protocol: catalog.OPCUA, Host: host}.String()}
	return s.start(ctx)
}
