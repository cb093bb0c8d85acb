package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
)

// Request is a new key, which stays on its machine, and the public proof of holding it.
type Request struct {
	Key crypto.Signer
	DER []byte // A PKCS #10 request.
}

// NewRequest makes a key.
func NewRequest() (*Request, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make a key: %w", err)
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	return &Request{Key: key, DER: der}, err
}

// Credentials joins the key to the certificate that was signed for it. Both arguments are DER.
func (r *Request) Credentials(certificate, authority []byte) (*Credentials, error) {
	leaf, leafErr := x509.ParseCertificate(certificate)
	root, rootErr := x509.ParseCertificate(authority)
	if err := errors.Join(leafErr, rootErr); err != nil {
		return nil, fmt.Errorf("read the new certificate: %w", err)
	}
	return NewCredentials(pair(leaf, r.Key), root)
}

// RequestedKey returns the key of a PKCS #10 request. Nothing else in the request counts.
func RequestedKey(der []byte) (crypto.PublicKey, error) {
	request, err := x509.ParseCertificateRequest(der)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate request can't be read: %w", err)
	}
	if key, isRSA := request.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() < 2048 {
		return nil, errors.New("an RSA key needs at least 2048 bits")
	}
	return request.PublicKey, nil
}

// Hosts returns the names and addresses in a certificate.
func Hosts(cert *x509.Certificate) []string {
	var hosts []string
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return append(hosts, cert.DNSNames...)
}

// Signed returns the identity in a certificate that an authority has signed, whatever its dates.
// It is for joining and renewal, which must work with a wrong clock or after a long outage.
func Signed(cert, authority *x509.Certificate) (Identity, error) {
	if err := cert.CheckSignatureFrom(authority); err != nil {
		return Identity{}, errors.New("the certificate is not from this fleet's authority")
	}
	return IdentityOf(cert)
}

// Key returns the authority's secret key as PKCS #8, for another headquarters machine.
func (a *Authority) Key() ([]byte, error) { return x509.MarshalPKCS8PrivateKey(a.cert.PrivateKey) }

// AuthorityWith joins an authority's certificate to the result of Key.
func AuthorityWith(cert *x509.Certificate, key []byte) (*Authority, error) {
	secret, err := x509.ParsePKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("read the authority's key: %w", err)
	}
	return &Authority{cert: pair(cert, secret)}, nil
}
