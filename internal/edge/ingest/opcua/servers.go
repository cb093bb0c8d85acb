package opcua

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/osfile"
)

// isListed reports whether a server, as host:port, may have the password that the login file gives for no host in particular.
// Whoever can import a layout can name any server, so that takes a line in the folder's own list.
func (c *Client) isListed(server string) (bool, error) {
	if c.Servers == nil {
		return true, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	path := filepath.Join(c.Folder, serversFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(c.Servers()))), "\n") + "\n")
		err = osfile.Replace(path, text, 0o644)
	}
	if err != nil {
		return false, err
	}
	host, _, _ := net.SplitHostPort(server)
	ip, _ := netip.ParseAddr(host) // A name is in no network.
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimPrefix(strings.TrimSpace(line), "opc.tcp://")
		if network, err := netip.ParsePrefix(line); err == nil && network.Contains(ip) || strings.EqualFold(line, server) || strings.EqualFold(line, host) && host != "" {
			return true, nil
		}
	}
	return false, nil
}
