package install

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Wipe is the deletion of all that a machine holds.
type Wipe struct {
	// Loss says in plain words what may exist nowhere else. It is empty if there is nothing.
	Loss  string
	paths []string
}

// PlanWipe refuses while the machine's service runs. It takes the data folder from the
// settings or, after a set-up that was cut short, from data.
func PlanWipe(dir, data string) (*Wipe, error) {
	in, err := Find(dir)
	switch {
	case errors.Is(err, ErrNotInstalled):
		if _, statErr := os.Stat(trust.NodeFile(data)); statErr != nil {
			return nil, err
		}
	case err != nil:
		return nil, err
	default:
		l, err := net.Listen("tcp", in.Listen)
		if err != nil {
			return nil, fmt.Errorf("windsnap seems to be running, since %s is in use: stop it with \"systemctl stop %s\"", in.Listen, Service(in.Role))
		}
		l.Close()
		data = in.Data
	}
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	w := &Wipe{}
	// Only windsnap's own names go, in case the folder is shared. The settings go last.
	for _, entry := range entries {
		if slices.Contains(datadir.All(), strings.TrimSuffix(entry.Name(), ".new")) {
			w.paths = append(w.paths, filepath.Join(data, entry.Name()))
		}
	}
	for _, name := range []string{tokenFile, ProfileFile, AuthorityFile} {
		w.paths = append(w.paths, filepath.Join(dir, name))
	}
	w.paths = append(w.paths, SettingsFile(dir, trust.Edge), SettingsFile(dir, trust.HQ))
	w.Loss, err = loss(data)
	return w, err
}

var sampleFiles = []string{datadir.Log + "/*.tail", datadir.Log + "/*.block", datadir.OldSamples + "/outbox-*"}

func loss(data string) (string, error) {
	for _, name := range datadir.Alerts() {
		if text, err := os.ReadFile(filepath.Join(data, name)); err == nil && !edge.ListsNoNotice(text) {
			return "This machine holds alerts that its farm has not recorded. To keep them, start it and most of the farm's other edges.", nil
		}
	}
	if _, err := os.Stat(filepath.Join(data, datadir.HandedOver)); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if _, err := os.Stat(trust.SignerFile(data)); err == nil {
		return "This machine holds a copy of every saved snapshot, and of the fleet's authority. If it is the last that does, they are gone for good, and every machine must join anew.", nil
	}
	if _, err := os.Stat(filepath.Join(data, datadir.Archive)); !errors.Is(err, fs.ErrNotExist) {
		return "This machine holds a copy of every saved snapshot. If it is the last that does, they are gone for good.", err
	}
	var size int64
	for _, pattern := range sampleFiles {
		paths, _ := fs.Glob(os.DirFS(data), pattern) // The pattern is valid.
		for _, path := range paths {
			info, err := os.Stat(filepath.Join(data, path))
			if err != nil {
				return "", err
			}
			size += info.Size()
		}
	}
	if size == 0 {
		return "", nil
	}
	return fmt.Sprintf("This machine holds %.1f MB of samples, and at most one other has a copy of each. Some may be of snapshots that have not reached headquarters. "+
		"To keep those, start it again, and wait until \"windsnap fleet\" shows that its farm has nothing to send.", max(0.1, float64(size)/1e6)), nil
}

// Do deletes the machine's data, credentials and settings.
func (w *Wipe) Do() error {
	for _, path := range w.paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		if err := durable.SyncDir(vfs.Default, filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
