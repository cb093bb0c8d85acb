package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// fellows is the group as a machine last saw it. It is kept with the credentials, so that
// it outlives the machine's ledger.
type fellows struct {
	Version int               `json:"version"`
	Peers   map[string]string `json:"peers"`
}

func fellowsFile(data string) string { return filepath.Join(data, datadir.Credentials, "fellows.json") }

func saveFellows(data string, peers map[string]string) error {
	text, err := json.Marshal(fellows{1, peers})
	if err != nil {
		return err
	}
	file, err := durable.Replace(vfs.Default, fellowsFile(data), text)
	if err != nil {
		return err
	}
	return file.Close()
}

// Fellows returns the addresses of a machine's group, as its ledger last had them, or nil if it has had none.
func Fellows(data string) (map[string]string, error) {
	text, err := os.ReadFile(fellowsFile(data))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var known fellows
	if json.Unmarshal(text, &known) != nil || known.Version != 1 || len(known.Peers) == 0 {
		return nil, fmt.Errorf("%s is damaged, or from a newer release: delete it, set join = true, and list another machine under peers", fellowsFile(data))
	}
	return known.Peers, nil
}

// Recall brings a machine's Peers and Join up to date. The settings of a group's first machine list
// only itself. But one that has belonged to a group must not begin another, empty one when it has lost its ledger.
// Peers that were written by hand stay as they are.
func Recall(node *settings.Node, creds *trust.Credentials) error {
	known, err := Fellows(node.Data)
	if known == nil {
		return err
	}
	node.Join = true
	if isHandMade(creds) {
		return nil
	}
	// The settings have the others as they were at the installation, and only this machine as it is now.
	peers := map[string]string{node.Name: node.Peers[node.Name]}
	if len(known) > 1 {
		maps.Copy(peers, node.Peers)
	}
	for name, addr := range known {
		if name != node.Name {
			peers[name] = addr
		}
	}
	node.Peers = peers
	return nil
}

// BeginAgain takes the place of Recall for a restored machine. That begins a new group, which the others then join.
// If its settings were written by hand, it waits until those that they list are running.
func BeginAgain(node *settings.Node, creds *trust.Credentials) {
	node.Join = false
	if !isHandMade(creds) {
		node.Peers = map[string]string{node.Name: node.Peers[node.Name]}
	}
}

func isHandMade(creds *trust.Credentials) bool { return creds.Identity().Serial == 0 }
