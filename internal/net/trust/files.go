package trust

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/osfile"
)

// AuthorityFile returns where a data folder keeps the authority's certificate, as PEM.
func AuthorityFile(dataDir string) string {
	return filepath.Join(dataDir, datadir.Credentials, "ca.pem")
}

// NodeFile returns where a data folder keeps its machine's certificate and key, as PEM.
// They share a file, so that a crash during renewal cannot part them.
func NodeFile(dataDir string) string { return filepath.Join(dataDir, datadir.Credentials, "node.pem") }

// SignerFile returns where a headquarters machine keeps the authority's key.
func SignerFile(dataDir string) string {
	return filepath.Join(dataDir, datadir.Credentials, "signer.pem")
}

// Save writes the credentials into a data folder, for its owner's eyes only.
func (c *Credentials) Save(dataDir string) error {
	if err := writeFile(AuthorityFile(dataDir), certificatePEM(c.authority)); err != nil {
		return err
	}
	return writePair(NodeFile(dataDir), c.Certificate())
}

// Load reads the credentials in a data folder.
func Load(dataDir string) (*Credentials, error) {
	cert, err := readPair(NodeFile(dataDir))
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(AuthorityFile(dataDir))
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", AuthorityFile(dataDir))
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", AuthorityFile(dataDir), err)
	}
	c, err := NewCredentials(cert, authority)
	if err != nil {
		return nil, err
	}
	return c, c.loadRevocations(dataDir)
}

// Save writes the authority, with its secret key, into a data folder.
func (a *Authority) Save(dataDir string) error { return writePair(SignerFile(dataDir), a.cert) }

// LoadAuthority reads the authority that Save wrote.
func LoadAuthority(dataDir string) (*Authority, error) { return ReadAuthority(SignerFile(dataDir)) }

// ReadAuthority reads a copy of a SignerFile.
func ReadAuthority(path string) (*Authority, error) {
	cert, err := readPair(path)
	if err != nil {
		return nil, err
	}
	return &Authority{cert: cert}, nil
}

func certificatePEM(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

func readPair(path string) (tls.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read credentials: %w", err)
	}
	cert, err := tls.X509KeyPair(text, text)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read %s: %w", path, err)
	}
	return cert, nil
}

func writePair(path string, cert tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return fmt.Errorf("encode the key for %s: %w", path, err)
	}
	return writeFile(path, append(certificatePEM(cert.Leaf), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...))
}

// writeFile saves a file for its owner only.
func writeFile(path string, data []byte) error { return osfile.Replace(path, data, 0o600) }
