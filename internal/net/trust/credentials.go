package trust

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
)

// Credentials are one machine's key and certificate, and the authority that it trusts.
// They are safe for concurrent use. A configuration made earlier sees a later Renew or
// Revoke at its next handshake.
type Credentials struct {
	authority *x509.Certificate
	pool      *x509.CertPool
	own       atomic.Pointer[holding]
	revoked   atomic.Pointer[revocations]
	disowned  atomic.Bool
}

type holding struct {
	cert tls.Certificate
	id   Identity
}

// NewCredentials joins a key and its certificate to the authority that signed it. A
// certificate that is out of date is accepted here, so that its holder can still start.
func NewCredentials(cert tls.Certificate, authority *x509.Certificate) (*Credentials, error) {
	c := &Credentials{authority: authority, pool: x509.NewCertPool()}
	c.pool.AddCert(authority)
	own, err := c.hold(cert)
	if err != nil {
		return nil, err
	}
	c.own.Store(own)
	return c, nil
}

func (c *Credentials) hold(cert tls.Certificate) (*holding, error) {
	if err := cert.Leaf.CheckSignatureFrom(c.authority); err != nil {
		return nil, fmt.Errorf("the certificate is not from this fleet's authority: %w", err)
	}
	signer, isSigner := cert.PrivateKey.(crypto.Signer)
	public, canCompare := cert.Leaf.PublicKey.(interface{ Equal(crypto.PublicKey) bool })
	if !isSigner || !canCompare || !public.Equal(signer.Public()) {
		return nil, errors.New("the certificate is for another key")
	}
	id, err := IdentityOf(cert.Leaf)
	return &holding{cert: cert, id: id}, err
}

// Identity returns who these credentials say their holder is.
func (c *Credentials) Identity() Identity { return c.own.Load().id }

// Certificate returns the current key and certificate, with Leaf set.
func (c *Credentials) Certificate() tls.Certificate { return c.own.Load().cert }

// Authority returns the authority's certificate.
func (c *Credentials) Authority() *x509.Certificate { return c.authority }

// Pool returns a pool that holds only the authority. The caller must not change it.
func (c *Credentials) Pool() *x509.CertPool { return c.pool }

// Renew puts a new certificate for the same holder in place. Open connections go on.
func (c *Credentials) Renew(leaf *x509.Certificate, key crypto.PrivateKey) error {
	own, err := c.hold(pair(leaf, key))
	if err != nil {
		return err
	}
	if !own.id.Matches(c.Identity()) {
		return fmt.Errorf("the new certificate is for %s, not %s", own.id, c.Identity())
	}
	c.own.Store(own)
	return nil
}

// Verify checks a peer's certificates, as DER with the peer's own first, and returns its
// identity. The peer must match one of want, if any is given. The signature fits a TLS
// or DTLS library's VerifyPeerCertificate.
func (c *Credentials) Verify(chain [][]byte, want ...Identity) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, errNoCertificate
	}
	leaf, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return Identity{}, fmt.Errorf("read the other machine's certificate: %w", err)
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: c.pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return Identity{}, fmt.Errorf("check the other machine's certificate: %w", err)
	}
	id, err := IdentityOf(leaf)
	if err != nil {
		return Identity{}, err
	}
	if err := c.Revoked(id); err != nil {
		return Identity{}, err
	}
	for _, w := range want {
		if id.Matches(w) {
			return id, nil
		}
	}
	if len(want) > 0 {
		return Identity{}, fmt.Errorf("the other machine is %s, and this connection is for %v", id, want)
	}
	return id, nil
}

// verifier checks in VerifyConnection, which also runs when a session is resumed.
func (c *Credentials) verifier(want []Identity) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errNoCertificate
		}
		_, err := c.Verify([][]byte{state.PeerCertificates[0].Raw}, want...)
		return err
	}
}

// ServerConfig returns TLS 1.3 settings that accept only clients of this fleet that match
// one of want, or any of them if want is empty.
func (c *Credentials) ServerConfig(want ...Identity) *tls.Config {
	config := c.WebConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	config.ClientCAs = c.pool
	config.VerifyConnection = c.verifier(want)
	return config
}

// WebConfig returns TLS 1.3 settings for a server whose clients sign in some other way,
// such as browsers. It asks for no certificate.
func (c *Credentials) WebConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.own.Load().cert, nil },
	}
}

// ClientConfig returns TLS 1.3 settings that accept only a server of this fleet that
// matches one of want, or any edge or headquarters machine if want is empty.
func (c *Credentials) ClientConfig(want ...Identity) *tls.Config {
	if len(want) == 0 {
		want = []Identity{{Role: Edge}, {Role: HQ}}
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.own.Load().cert, nil },
		InsecureSkipVerify:   true, //nolint:gosec // VerifyConnection checks the chain, and the identity in place of the host name.
		VerifyConnection:     c.verifier(want),
	}
}
