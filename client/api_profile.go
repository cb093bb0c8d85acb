package client

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/windsnap/windsnap/internal/base/osfile"
	"github.com/windsnap/windsnap/internal/base/settings"
)

// ProfileFile is where the commands look for a Profile, from the current folder.
const ProfileFile = ".windsnap/client.toml"

// Profile is a saved way to reach an API. It holds no secret itself.
type Profile struct {
	Addresses []string `toml:"addresses"`
	TokenFile string   `toml:"token_file"`
	CAFile    string   `toml:"ca_file,omitempty"` // PEM; empty takes the system's authorities.
}

// Save writes the profile, with its files' paths made absolute.
func (p Profile) Save(path string) (err error) {
	for _, file := range []*string{&p.TokenFile, &p.CAFile} {
		if *file != "" {
			if *file, err = filepath.Abs(*file); err != nil {
				return err
			}
		}
	}
	text, err := toml.Marshal(p)
	if err != nil {
		return err
	}
	return osfile.Replace(path, text, 0o600)
}

// LoadProfile reads a profile. Paths in it are relative to its own folder.
func LoadProfile(path string) (p Profile, err error) {
	err = settings.Read(path, &p)
	for _, file := range []*string{&p.TokenFile, &p.CAFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return p, err
}

// Options reads the files that the profile names.
func (p Profile) Options() (APIOptions, error) {
	o := APIOptions{Addresses: p.Addresses}
	if p.TokenFile != "" {
		token, err := os.ReadFile(p.TokenFile)
		if err != nil {
			return o, fmt.Errorf("read the token: %w", err)
		}
		o.Token = string(token)
	}
	if p.CAFile != "" {
		pem, err := os.ReadFile(p.CAFile)
		if err != nil {
			return o, fmt.Errorf("read the authority's certificate: %w", err)
		}
		if o.RootCAs = x509.NewCertPool(); !o.RootCAs.AppendCertsFromPEM(pem) {
			return o, fmt.Errorf("%s holds no PEM certificate", p.CAFile)
		}
	}
	return o, nil
}
