package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The protocols by which edges read a turbine themselves, as its addresses begin.
const (
	OPCUA  = "opc.tcp"
	Modbus = "modbus"
)

// Unsecured stands in place of a certificate, for an OPC UA server that is read with no signing or encryption.
const Unsecured = "unsecured"

const (
	longestAddress   = 300
	mostCertificates = 2 // The one in use, and the next.
)

var (
	usualPorts  = map[string]string{OPCUA: "4840", Modbus: "502"}
	fingerprint = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Address is where a turbine's controller listens.
type Address struct {
	Protocol string
	Host     string // With its port.
	Path     string // Of an OPC UA endpoint.
	Unit     uint8  // Of a Modbus device.
}

// ParseAddress reads opc.tcp://HOST:PORT/PATH or modbus://HOST:PORT/UNIT.
// Its errors don't repeat the text, in which somebody may have put a password.
func ParseAddress(text string) (Address, error) {
	if strings.Contains(text, "@") {
		return Address{}, errors.New("an address can't hold a user or a password: those go in login.toml on each edge machine")
	}
	u, err := url.Parse(text)
	if err != nil || usualPorts[u.Scheme] == "" || u.Hostname() == "" || strings.ContainsAny(text, "?#;\"") || len(text) > longestAddress {
		return Address{}, errors.New("write an address as opc.tcp://10.3.0.17:4840, or as modbus://10.3.0.17:502/1 with its unit last")
	}
	port := cmp.Or(u.Port(), usualPorts[u.Scheme])
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return Address{}, errors.New("an address's port is from 1 to 65535")
	}
	a := Address{Protocol: u.Scheme, Host: net.JoinHostPort(u.Hostname(), port)}
	if a.Protocol == OPCUA {
		a.Path = u.EscapedPath()
		return a, nil
	}
	unit, err := strconv.ParseUint(cmp.Or(strings.TrimPrefix(u.Path, "/"), "1"), 10, 8)
	if err != nil {
		return Address{}, errors.New("a Modbus address ends with its unit, from 0 to 255")
	}
	a.Unit = uint8(unit)
	return a, nil
}

// String writes the address in full.
func (a Address) String() string {
	if a.Protocol == Modbus {
		return fmt.Sprintf("%s://%s/%d", a.Protocol, a.Host, a.Unit)
	}
	return a.Protocol + "://" + a.Host + a.Path
}

// Address returns the turbine's address for a protocol, if it has one.
func (t *Turbine) Address(protocol string) (Address, bool) {
	for _, text := range t.Addresses {
		if a, err := ParseAddress(text); err == nil && a.Protocol == protocol {
			return a, true
		}
	}
	return Address{}, false
}

// ParseCertificates reads a list of SHA-256 fingerprints, in the ways that tools print them.
func ParseCertificates(text string) []string {
	return splitAt(strings.NewReplacer("sha256:", "", ":", "", " ", "").Replace(strings.ToLower(text)), listSeparators)
}

// addressFault says what is wrong with how a turbine is reached, or returns "".
func (t *Turbine) addressFault() string {
	var protocols []string
	for _, text := range t.Addresses {
		a, err := ParseAddress(text)
		if err != nil {
			return err.Error()
		}
		if slices.Contains(protocols, a.Protocol) {
			return "a turbine has one OPC UA address and one Modbus address at most"
		}
		protocols = append(protocols, a.Protocol)
	}
	isFaulty := func(text string) bool { return !fingerprint.MatchString(text) }
	switch {
	case len(t.Certificates) > 0 && !slices.Contains(protocols, OPCUA):
		return "a certificate is for an OPC UA server, and the turbine has no opc.tcp:// address"
	case slices.Equal(t.Certificates, []string{Unsecured}):
	case len(t.Certificates) > mostCertificates || slices.ContainsFunc(t.Certificates, isFaulty):
		return fmt.Sprintf("the certificate must be one or two SHA-256 fingerprints, of 64 digits and letters each, or the word %s", Unsecured)
	}
	return ""
}
