package trust

import (
	"crypto/x509"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// ForBrowsers returns, as PEM, a certificate of the authority that vouches only for servers with some names and addresses.
// Machines' certificates chain to it as they do to the authority's own, which can vouch for any site.
func (a *Authority) ForBrowsers(hosts []string) ([]byte, error) {
	own := a.cert.Leaf
	template := &x509.Certificate{
		Subject: own.Subject, SubjectKeyId: own.SubjectKeyId, KeyUsage: own.KeyUsage,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		// A form of name with nothing permitted has no limit, so each starts with one that nobody has.
		PermittedDNSDomains:         []string{"invalid"},
		PermittedIPRanges:           []*net.IPNet{only(netip.IPv4Unspecified())},
		PermittedDNSDomainsCritical: true,
	}
	for _, host := range hosts {
		if ip, err := netip.ParseAddr(host); err == nil {
			template.PermittedIPRanges = append(template.PermittedIPRanges, only(ip.Unmap()))
			continue
		}
		// To permit a name is to permit every name under it, and a machine may be called "com".
		if !slices.ContainsFunc(hosts, func(other string) bool { return strings.HasSuffix(other, "."+host) }) {
			template.ExcludedDNSDomains = append(template.ExcludedDNSDomains, "."+host)
		} else if !strings.Contains(host, ".") {
			continue
		}
		template.PermittedDNSDomains = append(template.PermittedDNSDomains, host)
	}
	cert, err := create(template, template, own.PublicKey, a.cert.PrivateKey, time.Until(own.NotAfter))
	if err != nil {
		return nil, err
	}
	return certificatePEM(cert), nil
}

func only(ip netip.Addr) *net.IPNet {
	return &net.IPNet{IP: ip.AsSlice(), Mask: net.CIDRMask(ip.BitLen(), ip.BitLen())}
}
