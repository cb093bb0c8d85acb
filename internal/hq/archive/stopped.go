package archive

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ScanStopped is Scan for the archive of a machine that is not running.
func ScanStopped(disk vfs.FS, dir string, r Range, visit func(key, value []byte) bool) error {
	ix, err := openDB(disk, disk.PathJoin(dir, indexDir), slog.New(slog.DiscardHandler), func() error { return nil }, func() {}, func() bool { return false })
	if err != nil {
		return err
	}
	err = scan(ix.db, userRange(r), false, func(key, value []byte) bool { return visit(key[1:], value) })
	return errors.Join(err, ix.db.Close())
}
