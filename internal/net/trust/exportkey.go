package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/datadir"
)

// documentSigning is the extended key usage of RFC 9336. No TLS peer accepts a certificate that has only that.
var documentSigning = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 3, 36}

// exportsURI has no Role, so Authority.Sign can't put it into a certificate, and IdentityOf refuses it.
var exportsURI = url.URL{Scheme: uriScheme, Host: uriVersion, Path: "/exports"}

// ExportKey signs headquarters' exports, and is good for nothing else. It is Ed25519, whose signatures have only one valid form.
type ExportKey struct {
	Key         ed25519.PrivateKey
	Certificate []byte // As PEM.
}

// NewExportKey makes a key for a headquarters machine. Evidence must outlast machines, so it is in date for as long as the authority.
func (a *Authority) NewExportKey(machine string) (*ExportKey, error) {
	leaf, key, err := a.exportPair(machine)
	if err != nil {
		return nil, err
	}
	return &ExportKey{key, certificatePEM(leaf)}, nil
}

func (a *Authority) exportPair(machine string) (*x509.Certificate, ed25519.PrivateKey, error) {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	leaf, err := create(&x509.Certificate{
		Subject: pkix.Name{CommonName: machine}, URIs: []*url.URL{&exportsURI},
		KeyUsage: x509.KeyUsageDigitalSignature, UnknownExtKeyUsage: []asn1.ObjectIdentifier{documentSigning},
	}, a.cert.Leaf, public, a.cert.PrivateKey, time.Until(a.cert.Leaf.NotAfter))
	return leaf, key, err
}

func exportKeyFile(dataDir string) string {
	return filepath.Join(dataDir, datadir.Credentials, "exports.pem")
}

// GiveExportKey leaves a key with a headquarters machine that is not to hold the authority's own.
func (a *Authority) GiveExportKey(dataDir, machine string) error {
	leaf, key, err := a.exportPair(machine)
	if err != nil {
		return err
	}
	return writePair(exportKeyFile(dataDir), pair(leaf, key))
}

// LoadExportKey returns a new key if a machine holds the authority's, so that none has to be stored, renewed
// or restored. Otherwise it returns the one that the machine was given, or nil if there is none.
func LoadExportKey(dataDir, machine string) (*ExportKey, error) {
	if authority, err := LoadAuthority(dataDir); err == nil {
		return authority.NewExportKey(machine)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	given, err := readPair(exportKeyFile(dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	key, ok := given.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s has no key for signing exports", exportKeyFile(dataDir))
	}
	return &ExportKey{key, certificatePEM(given.Leaf)}, nil
}

// ExportSigner returns the machine and the key in a certificate, if an authority has made that for signing exports.
// It goes by no dates, since neither the signer's clock nor the reader's proves anything.
func ExportSigner(cert, authority *x509.Certificate) (machine string, key ed25519.PublicKey, err error) {
	if cert.CheckSignatureFrom(authority) != nil {
		return "", nil, errors.New("its key is not of the fleet whose certificate was given")
	}
	if id, err := IdentityOf(cert); err == nil {
		return "", nil, fmt.Errorf("its key is that of %s, and not headquarters' for signing", id)
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	isForExports := len(cert.URIs) == 1 && *cert.URIs[0] == exportsURI && slices.ContainsFunc(cert.UnknownExtKeyUsage, documentSigning.Equal)
	if !ok || !isForExports {
		return "", nil, errors.New("its key is not headquarters' for signing")
	}
	return cert.Subject.CommonName, key, nil
}

// ParseCertificate reads a file that has one, as PEM or DER.
func ParseCertificate(file []byte) (*x509.Certificate, error) {
	if start := bytes.Index(file, []byte("-----BEGIN CERTIFICATE-----")); start >= 0 {
		if block, _ := pem.Decode(file[start:]); block != nil {
			file = block.Bytes
		}
	}
	cert, err := x509.ParseCertificate(file)
	if err != nil {
		return nil, errors.New("it holds no certificate")
	}
	return cert, nil
}

// PublicCertificate returns an authority's certificate as PEM.
func PublicCertificate(authority *x509.Certificate) string { return string(certificatePEM(authority)) }

// Fingerprint is the SHA-256 of a certificate, by which two people can tell that they have the same.
func Fingerprint(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.Raw)
	return hex.EncodeToString(sum[:])
}
