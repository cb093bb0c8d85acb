package share

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// Backup brings the trends in a backup's folder up to date with those of every machine that answers. It fails if none does.
func Backup(ctx context.Context, dial func(ctx context.Context, addr string) (net.Conn, error), addrs []string, disk vfs.FS, folder string) error {
	s, err := store.Open(store.Options{FS: disk, Dir: store.DirIn(folder), Log: slog.Default()})
	if err == nil {
		err = s.Scrub(ctx)
	}
	if err != nil {
		return err
	}
	var failures []error
	oldest := map[int]trend.Period{}
	for _, addr := range addrs {
		conn, err := dial(ctx, addr)
		if err == nil {
			err = Remote{conn}.mirror(ctx, s, oldest)
			conn.Close()
		}
		if err != nil && !errors.Is(err, mtls.ErrRefused) { // That is from a release which has no trends.
			failures = append(failures, fmt.Errorf("%s: %w", addr, err))
		}
	}
	if len(failures) == len(addrs) {
		return fmt.Errorf("no machine gave a copy of its trends:\n%w", errors.Join(failures...))
	}
	for farm, day := range oldest {
		if len(failures) == 0 { // Otherwise the one that answered may only be new.
			err = errors.Join(err, s.DropBefore(ctx, farm, day))
		}
	}
	return err
}

// mirror pulls every farm, and lowers oldest to the first day that the machine has of each.
func (r Remote) mirror(ctx context.Context, s *store.Store, oldest map[int]trend.Period) error {
	all, err := r.call(ctx, request{Farms: true})
	for _, farm := range all.Farms {
		days, err := r.Ask(ctx, Ask{Farm: farm})
		if err == nil {
			err = (&Puller{Store: s, Farm: farm, Peer: r.Ask}).Pull(ctx, 0)
		}
		if err != nil {
			return err
		}
		for _, day := range days.Digests {
			if first, isKnown := oldest[farm]; !isKnown || day.Period < first {
				oldest[farm] = day.Period
			}
		}
	}
	return err
}

// Restore adds the trends in a backup's folder to those in a stopped machine's data folder.
func Restore(ctx context.Context, disk vfs.FS, folder, data string) error {
	from, err := store.Open(store.Options{FS: disk, Dir: store.DirIn(folder), Log: slog.Default()})
	if err != nil {
		return err
	}
	to, err := store.Open(store.Options{FS: disk, Dir: store.DirIn(data), Log: slog.Default()})
	peer := func(ctx context.Context, ask Ask) (Answer, error) { return Reply(ctx, from, ask, 16*NearbyBytes) }
	for _, farm := range from.Farms() {
		if err == nil {
			err = (&Puller{Store: to, Farm: farm, Peer: peer}).Pull(ctx, 0)
		}
	}
	return err
}
