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

// The protocols, as commands name them.
const (
	OPCUA  = "opcua"
	Modbus = "modbus"
)

const mostUnits = 247

// Serve listens on a host and port until ctx ends, and returns at once.
// It first adds to the model's catalogue the addresses, and the nodes or registers, by which the farm is read.
func Serve(ctx context.Context, protocol, host string, model *sim.Model, farm int) error {
	cat := model.Catalog()
	turbines := cat.Farm(farm).Turbines
	switch {
	case protocol == OPCUA:
		identity, err := opcua.NewIdentity("windsnap-sim")
		if err != nil {
			return err
		}
		s := &server{model: model, farm: farm, identity: identity, address: catalog.Address{Protocol: catalog.OPCUA, Host: host}.String()}
		for i := range turbines {
			turbines[i].Addresses, turbines[i].Certificates = []string{s.address}, []string{opcua.Fingerprint(identity.Certificate)}
		}
		declareNodes(cat)
		return s.start(ctx)
	case protocol != Modbus:
		return fmt.Errorf("the protocols are %s and %s, not %q", OPCUA, Modbus, protocol)
	case len(turbines) > mostUnits:
		return fmt.Errorf("one Modbus port has %d turbines at most", mostUnits)
	}
	for i := range turbines {
		turbines[i].Addresses = []string{catalog.Address{Protocol: catalog.Modbus, Host: host, Unit: uint8(turbines[i].ID)}.String()}
	}
	return startDevice(ctx, host, &device{model: model, farm: farm, sensors: declareRegisters(cat)})
}
