package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/osfile"
	"github.com/windsnap/windsnap/internal/cli/install"
)

// connection takes each setting from a flag, else the environment, else the profile.
// It also reports whether that is this machine's own service.
func (s *Session) connection(given client.Profile) (options client.APIOptions, own bool, err error) {
	if url := os.Getenv("WINDSNAP_URL"); given.Addresses == nil && url != "" {
		given.Addresses = strings.Split(url, ",")
	}
	given.CAFile = cmp.Or(given.CAFile, os.Getenv("WINDSNAP_CA"))
	token := os.Getenv("WINDSNAP_TOKEN")
	if token == "" {
		given.TokenFile = cmp.Or(given.TokenFile, os.Getenv("WINDSNAP_TOKEN_FILE"))
	}
	saved, err := client.LoadProfile(client.ProfileFile)
	// An installed machine's own token goes only to that machine's own address.
	if own = errors.Is(err, fs.ErrNotExist) && given.Addresses == nil; own {
		saved, err = client.LoadProfile(filepath.Join(install.Dir(), install.ProfileFile))
	}
	if errors.Is(err, fs.ErrPermission) {
		return options, own, fmt.Errorf("%w: use sudo, or give --url and a token", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return options, own, err
	}
	whole := given
	if whole.CAFile = cmp.Or(given.CAFile, saved.CAFile); given.Addresses == nil {
		whole.Addresses = saved.Addresses
	}
	if token == "" {
		whole.TokenFile = cmp.Or(given.TokenFile, saved.TokenFile)
	}
	if whole.Addresses == nil {
		return options, own, errors.New("say where windsnap is, with --url or WINDSNAP_URL; \"windsnap up\" starts one here")
	}
	if !own && (given.Addresses == nil || whole.CAFile != given.CAFile || whole.TokenFile != given.TokenFile) {
		if err := s.needTrust(saved); err != nil {
			return options, own, err
		}
	}
	options, err = whole.Options()
	if options.Token = cmp.Or(options.Token, token); err == nil && options.Token == "" {
		err = errors.New("give a token, with --token-file, WINDSNAP_TOKEN_FILE or WINDSNAP_TOKEN")
	}
	return options, own, err
}

// needTrust refuses the current folder's profile, which anybody may have written, until the user has agreed to it as it is.
func (s *Session) needTrust(p client.Profile) error {
	path, pathErr := filepath.Abs(client.ProfileFile)
	settings, err := os.UserConfigDir()
	if err = errors.Join(pathErr, err); err != nil {
		return fmt.Errorf("find whether you trust %s: %w", client.ProfileFile, err)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", path, p))
	mark := filepath.Join(settings, "windsnap", "trusted", fmt.Sprintf("%x", digest))
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	says := fmt.Sprintf("%s names the addresses %q, the token file %q and the authority %q", path, p.Addresses, p.TokenFile, p.CAFile)
	if !s.trustsFolder && !s.confirm(says+". Do you trust it?") {
		return errors.New(printable(says + ". Nothing was sent. If you trust it, add --trust-folder once"))
	}
	return osfile.Replace(mark, []byte(path+"\n"), 0o600)
}
