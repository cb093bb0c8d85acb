package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
	if len(failures) > 0 { // The one that answered may only be new.
		clear(oldest)
	}
	if err := listDays(s, oldest); err != nil {
		return err
	}
	for farm, day := range oldest {
		err = errors.Join(err, s.DropBefore(ctx, farm, day))
	}
	return err
}

// daysFile lists a finished backup's days by farm, so that a restore can tell one that has gone. It is beside the folder of trends.
const daysFile = "trends.days"

// ErrIncomplete says that a restore has had to do without some trends.
var ErrIncomplete = errors.New("some of the backup's trends are missing")

func listDays(s *store.Store, from map[int]trend.Period) error {
	days := map[int][]store.Digest{}
	for _, farm := range s.Farms() {
		days[farm] = s.Days(farm, from[farm])
	}
	folder := s.FS.PathDir(s.Dir)
	if err := durable.MakeDir(s.FS, folder); err != nil {
		return err
	}
	file, err := durable.Replace(s.FS, s.FS.PathJoin(folder, daysFile), records.Marshal(days))
	if err != nil {
		return err
	}
	return file.Close()
}

// checkDays returns ErrIncomplete if a backup that has been read was damaged, or lacks one of its days.
func checkDays(s *store.Store) error {
	if s.Losses() > 0 {
		return ErrIncomplete
	}
	data, err := durable.Read(s.FS, s.FS.PathJoin(s.FS.PathDir(s.Dir), daysFile))
	if errors.Is(err, fs.ErrNotExist) { // Release 0.4.0 wrote none.
		return nil
	}
	var days map[int][]store.Digest
	if err = cmp.Or(err, records.Unmarshal(data, &days)); err != nil {
		return fmt.Errorf("%w, or may be: read %s: %w", ErrIncomplete, daysFile, err)
	}
	for farm, due := range days {
		has := s.Days(farm, 0)
		for _, day := range due {
			if !slices.ContainsFunc(has, func(d store.Digest) bool { return d.Period == day.Period }) {
				return fmt.Errorf("%w, such as farm %d's of %s", ErrIncomplete, farm, day.Period.Start().UTC().Format(time.DateOnly))
			}
		}
	}
	return nil
}

// mirror pulls every farm, and lowers oldest to the first day that the machine has of each.
func (r Remote) mirror(ctx context.Context, s *store.Store, oldest map[int]trend.Period) error {
	farms, err := r.Farms(ctx)
	for _, farm := range farms {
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

// Restore adds the trends in a backup's folder to those in a stopped machine's data folder. With ErrIncomplete, it has added the rest.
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
	return cmp.Or(err, checkDays(from))
}
