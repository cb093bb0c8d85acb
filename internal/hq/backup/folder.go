package backup

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/trend/share"
)

// ToFolder is archive.Backup, with the trends.
func ToFolder(ctx context.Context, dial func(ctx context.Context, addr, service string) (net.Conn, error), addrs []string, disk vfs.FS, folder string) (archive.Copy, error) {
	dialer := func(service string) archive.Dialer {
		return func(ctx context.Context, addr string) (net.Conn, error) { return dial(ctx, addr, service) }
	}
	return archive.Backup(ctx, dialer(archive.Service), addrs, disk, folder, func() error { return share.Backup(ctx, dialer(share.Service), addrs, disk, folder) })
}

func fromFolder(ctx context.Context, disk vfs.FS, folder, dir string) (archive.Copy, error) {
	return archive.Restore(ctx, disk, folder, dir, func() error {
		err := share.Restore(ctx, disk, folder, disk.PathDir(dir))
		if errors.Is(err, share.ErrIncomplete) {
			return fmt.Errorf("%w: %w", err, archive.ErrDamaged)
		}
		return err
	})
}
