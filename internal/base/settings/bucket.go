package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"
)

// shortestPassphrase is in bytes.
const shortestPassphrase = 20

// Bucket says where scheduled backups go. It holds secrets, so it has a file of its own, and no error quotes it.
type Bucket struct {
	// URL has the server, the bucket and perhaps a folder.
	URL       string `toml:"url"`
	Region    string `toml:"region,omitempty"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
	// Passphrase encrypts all that is stored.
	Passphrase   string  `toml:"passphrase"`
	EveryMinutes float64 `toml:"every_minutes,omitempty"`
}

// LoadBucket reads and checks a file of those.
func LoadBucket(path string) (Bucket, error) {
	b := Bucket{EveryMinutes: 60}
	err := Read(path, &b)
	if _, isUnread := errors.AsType[*fs.PathError](err); isUnread {
		return b, err
	} else if err != nil {
		return b, fmt.Errorf("%s must be TOML in UTF-8, with only url, region, access_key, secret_key and passphrase, each in quotes, and every_minutes", path)
	}
	if err := b.validate(); err != nil {
		return b, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

func (b *Bucket) validate() error {
	switch _, _, _, err := b.Place(); {
	case err != nil:
		return err
	case b.AccessKey == "" || b.SecretKey == "":
		return errors.New("give both access_key and secret_key: windsnap looks for them nowhere else")
	case len(b.Passphrase) < shortestPassphrase:
		return fmt.Errorf("passphrase must have at least %d characters", shortestPassphrase)
	case !(b.EveryMinutes >= 0.1 && b.EveryMinutes <= 24*60):
		return errors.New("every_minutes must be from 0.1 to 1440")
	}
	return nil
}

// Place divides the URL. The folder is empty, or ends in a slash.
func (b *Bucket) Place() (server *url.URL, bucket, folder string, err error) {
	u, err := url.Parse(b.URL)
	if err == nil {
		bucket, folder, _ = strings.Cut(strings.Trim(u.Path, "/")+"/", "/")
	}
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || u.User != nil || u.RawQuery+u.Fragment != "" || bucket == "" {
		return nil, "", "", errors.New(`url must have only a server, a bucket and perhaps a folder, such as "https://s3.example.com/bucket/windsnap"`)
	}
	return u, bucket, folder, nil
}
