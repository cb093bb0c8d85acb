package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// Lifetime is how long a machine's certificate lasts.
	Lifetime          = 365 * 24 * time.Hour
	authorityLifetime = 20 * Lifetime
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 7 * 24 * time.Hour
)

// Authority signs the certificates of one fleet.
type Authority struct {
	cert tls.Certificate
}

// NewAuthority makes an authority with a new ECDSA P-256 key.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make the authority's key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "windsnap authority " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	leaf, err := create(template, template, key.Public(), key, authorityLifetime)
	if err != nil {
		return nil, err
	}
	return &Authority{cert: pair(leaf, key)}, nil
}

// Certificate returns the authority's own certificate, which is public.
func (a *Authority) Certificate() *x509.Certificate { return a.cert.Leaf }

// Issue makes a key and a certificate for id. The hosts are names and addresses by which
// browsers and stock clients reach the holder.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make a key for %s: %w", id, err)
	}
	leaf, err := a.Sign(id, key.Public(), Lifetime, hosts...)
	if err != nil {
		return nil, err
	}
	return NewCredentials(pair(leaf, key), a.Certificate())
}

// Sign makes a certificate for a key that its holder keeps.
func (a *Authority) Sign(id Identity, key crypto.PublicKey, lifetime time.Duration, hosts ...string) (*x509.Certificate, error) {
	if err := id.validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.String()},
		URIs:        []*url.URL{id.uri()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role != Gateway {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return create(template, a.cert.Leaf, key, a.cert.PrivateKey, lifetime)
}

func create(template, parent *x509.Certificate, key crypto.PublicKey, signer crypto.PrivateKey, lifetime time.Duration) (*x509.Certificate, error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, signer)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate for %s: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

func pair(leaf *x509.Certificate, key crypto.PrivateKey) tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
}
