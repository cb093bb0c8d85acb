// Package enrol is a machine's side of having a certificate: joining with a code, renewing,
// learning who is revoked, and ending connections to them.
//
// It talks to the registrar, a small HTTPS service of each headquarters machine. Every
// connection leaves the farm, and a machine's key never leaves the machine. Neither end
// goes by a certificate's dates, so that a wrong clock or a long outage locks nobody out.
package enrol

import (
	"fmt"
	"net"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// The registrar's paths. All take a POST with JSON. Only the first needs no certificate.
const (
	PathJoin    = "/v1/join"
	PathStatus  = "/v1/status"
	PathRenew   = "/v1/renew"
	PathTest    = "/v1/test"
	PathEndTest = "/v1/end-test"
)

// A machine's ports follow the one that it listens on for its fellows.
const (
	DefaultPort = 7400
	WebOffset   = 1
	// ThirdOffset is the registrar at headquarters, and ingest at an edge.
	ThirdOffset = 2
)

// RegistrarOf returns the registrar's address, given a headquarters machine's listen address.
func RegistrarOf(listen string) (string, error) {
	host, port, err := net.SplitHostPort(listen)
	n, portErr := strconv.Atoi(port)
	if err != nil || portErr != nil {
		return "", fmt.Errorf("%q is not a host and a port number", listen)
	}
	return net.JoinHostPort(host, strconv.Itoa(n+ThirdOffset)), nil
}

// JoinRequest asks for a machine's first certificate. Repeating it is harmless.
type JoinRequest struct {
	Secret  string   `json:"secret"`
	Farm    int      `json:"farm"` // Zero for headquarters. It must be the code's.
	Name    string   `json:"name"`
	Address string   `json:"address"`
	Hosts   []string `json:"hosts"`
	Request []byte   `json:"request"`
	Replace bool     `json:"replace,omitempty"`
	// LoseData replaces a machine although it may have the only copy of some samples.
	LoseData bool `json:"lose_data,omitempty"`
}

// Admission is all that a machine needs to start.
type Admission struct {
	Issued
	// AuthorityKey goes only to a headquarters machine.
	AuthorityKey []byte `json:"authority_key,omitempty"`
	// Peers are the machines of its group, itself included, and HQ those of headquarters.
	Peers   map[string]string `json:"peers"`
	HQ      map[string]string `json:"hq"`
	Founder bool              `json:"founder,omitempty"`
	Status
}

// RenewRequest asks for a certificate like the one that the connection showed.
type RenewRequest struct {
	Request []byte `json:"request"`
}

// Issued is a new certificate, with the authority's.
type Issued struct {
	Certificate []byte `json:"certificate"`
	Authority   []byte `json:"authority"`
}

// Status is headquarters' clock, and the revocations that concern the machine that asked.
type Status struct {
	Now     api.Time           `json:"now"`
	Revoked []trust.Revocation `json:"revoked"`
}

// TestRequest starts or ends a farm's test rule. An edge may name only its own farm.
type TestRequest struct {
	Farm    int `json:"farm"`
	Turbine int `json:"turbine,omitempty"` // Zero takes the farm's first.
}

// Test is a rule that fires on the next sample of one turbine.
type Test struct {
	Rule    int    `json:"rule"`
	Turbine int    `json:"turbine"`
	Sensor  string `json:"sensor"`
}
