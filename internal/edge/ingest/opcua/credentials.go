package opcua

import (
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/gopcua/opcua/uapolicy"
	"github.com/pelletier/go-toml/v2"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/osfile"
)

// The files of a client's folder.
const (
	keyFile         = "client.pem" // Its certificate and key.
	certificateFile = "client.der" // A copy of the certificate, as servers import it.
	loginFile       = "login.toml"
	serversFile     = "servers.txt"
)

// FolderIn returns the client's folder within an edge's data.
func FolderIn(data string) string { return filepath.Join(data, datadir.Credentials, "opcua") }

// Identity is an OPC UA application's certificate, with its key.
type Identity struct {
	Certificate []byte
	Key         *rsa.PrivateKey
}

// newIdentity makes a self-signed one. The fleet's own certificates can't serve, since OPC UA's usual policies need RSA.
func newIdentity(bits int) (*Identity, error) {
	const name = "windsnap"
	key, err := rsa.GenerateKey(rand.Reader, bits)
	if err != nil {
		return nil, err
	}
	host, _ := os.Hostname()
	host, keyID := cmp.Or(host, "localhost"), sha256.Sum256(key.N.Bytes())
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name + " on " + host, Organization: []string{"windsnap"}},
		NotBefore: time.Now().AddDate(0, 0, -7), NotAfter: time.Now().AddDate(20, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageContentCommitment | x509.KeyUsageKeyEncipherment |
			x509.KeyUsageDataEncipherment | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true, SubjectKeyId: keyID[:20], AuthorityKeyId: keyID[:20],
		DNSNames: []string{host}, URIs: []*url.URL{{Scheme: "urn", Opaque: host + ":" + name}},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	return &Identity{certificate, key}, err
}

// Fingerprint returns that of a certificate, or of the first of a chain, as a layout sheet has it.
func Fingerprint(certificate []byte) string {
	sum := sha256.Sum256(leafOf(certificate))
	return hex.EncodeToString(sum[:])
}

// leafOf returns the first certificate of a chain, or all of one that can't be read.
func leafOf(chain []byte) []byte {
	if parsed, err := uapolicy.ParseCertificate(chain); err == nil {
		return parsed.Raw
	}
	return chain
}

// Identity reads the client's, and makes one the first time.
func (c *Client) Identity() (*Identity, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := filepath.Join(c.Folder, keyFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if errors.Is(err, fs.ErrNotExist) {
		return c.makeIdentity()
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	key, isRSA := pair.PrivateKey.(*rsa.PrivateKey)
	if !isRSA || len(pair.Leaf.URIs) == 0 {
		return nil, fmt.Errorf("%s must have an RSA key, and a certificate with an application URI", path)
	}
	return &Identity{pair.Certificate[0], key}, nil
}

func (c *Client) makeIdentity() (*Identity, error) {
	id, err := newIdentity(2048)
	if err != nil {
		return nil, err
	}
	if err := osfile.Replace(filepath.Join(c.Folder, certificateFile), id.Certificate, 0o644); err != nil {
		return nil, err
	}
	both := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: id.Certificate})
	both = append(both, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(id.Key)})...)
	return id, osfile.Replace(filepath.Join(c.Folder, keyFile), both, 0o600)
}

// login is anonymous if it has no user.
type login struct {
	User     string `toml:"user"`
	Password string `toml:"password"`
	// withheld says why it is anonymous, if the file has a user.
	withheld error
}

// explain adds to an error that the password was not sent, if that is so.
func (l login) explain(err error) error {
	if l.withheld == nil {
		return err
	}
	return fmt.Errorf("%w, and %w", err, l.withheld)
}

// login reads the one for a server's host:port. Its errors quote nothing of the file.
func (c *Client) login(server string) (login, error) {
	path := filepath.Join(c.Folder, loginFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return login{}, nil
	} else if err != nil {
		return login{}, err
	}
	var all struct {
		login
		Hosts map[string]login `toml:"hosts"`
	}
	if err := toml.NewDecoder(strings.NewReader(strings.TrimPrefix(string(text), "\ufeff"))).DisallowUnknownFields().Decode(&all); err != nil {
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := bad.Position()
			path += ", line " + strconv.Itoa(line)
		}
		return login{}, fmt.Errorf("%s: write user = 'NAME' and password = 'PASSWORD', with the quotes, on a line each", path)
	}
	host, _, _ := net.SplitHostPort(server)
	if own, ok := all.Hosts[host]; ok {
		return own, nil
	}
	if all.User == "" {
		return login{}, nil
	}
	if isListed, err := c.isListed(server); !isListed {
		return login{withheld: fmt.Errorf("the server gets no password until %s lists %s", filepath.Join(c.Folder, serversFile), server)}, err
	}
	return all.login, nil
}
