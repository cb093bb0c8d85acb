package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

// A backup is a folder with a dump of the index, and the packs that it names.
const dumpName = "index.dump"

// Copy describes a backup that was made or restored.
type Copy struct {
	PieceBytes int64
	Copied     int64 // Bytes of packs. The rest were there already.
	// Behind says that no machine could prove that it had the latest changes.
	Behind bool
}

// Dialer connects to a machine's Service.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Beside copies something that belongs to a backup, and lies outside the archive. No backup or restore is finished before that is.
// With ErrDamaged, it has copied all that it could.
type Beside func() error

func copyBeside(all []Beside, damage *error) error {
	for _, beside := range all {
		err := beside()
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		*damage = errors.Join(*damage, err)
	}
	return nil
}

// Backup copies a running archive, as it stands at one moment, into a folder.
// An earlier backup in the folder is
// checked and brought up to date, and stays usable if this one is cut short.
//
// If some samples have no good copy, it saves the rest and returns ErrDamaged.
func Backup(ctx context.Context, dial Dialer, addrs []string, disk vfs.FS, dir string, beside ...Beside) (Copy, error) {
	packs, lock, err := claim(disk, dir)
	if err != nil {
		return Copy{}, err
	}
	defer lock.Close()
	if _, err := disk.Stat(disk.PathJoin(dir, ledgerDir)); err == nil {
		return Copy{}, fmt.Errorf("%s is a machine's own archive; back up to another folder", dir)
	}
	dump := disk.PathJoin(dir, dumpName)
	draft := dump + ".new"
	defer func() { _ = disk.Remove(draft) }() // It is gone already, unless this failed.

	var seen contents
	source, sourceAddr, err := saveLatestDump(ctx, dial, addrs, disk, draft, &seen) // While it is open, its machine deletes no pack.
	if err != nil {
		return Copy{}, err
	}
	defer source.Close()

	if err := checkFollows(disk, dump, &seen); err != nil {
		return Copy{}, fmt.Errorf("%s %w", dir, err)
	}
	due, err := readBerths(disk, draft)
	if err != nil {
		return Copy{}, err
	}

	from := &peers{dial: dial, addrs: func() []string { return slices.Clone(addrs) }}
	defer from.close()
	made, damage, err := copyPacks(ctx, packs, &seen, due, from.finder, func(ctx context.Context, at place, take func([]byte) bool) error {
		// Only what the index's own machine fails to give counts as damaged.
		b, err := from.ask(ctx, sourceAddr, at)
		if err == nil && !take(b) {
			_ = from.fetch(ctx, at, take)
		}
		return err
	})
	if errors.Is(err, errOtherHistory) {
		return Copy{}, fmt.Errorf("%s %w", dir, err)
	}
	if err == nil {
		err = copyBeside(beside, &damage)
	}
	if err == nil {
		err = disk.Rename(draft, dump)
	}
	if err == nil {
		err = durable.SyncDir(disk, dir)
	}
	if err != nil {
		return Copy{}, err
	}
	dead, err := packs.unused(seen.packs, seen.state.Pack)
	return made, errors.Join(damage, err, packs.remove(dead))
}

// saveLatestDump takes the index of the first machine that proves that it is current, or else of the one that has come furthest.
func saveLatestDump(ctx context.Context, dial Dialer, addrs []string, disk vfs.FS, path string, seen *contents) (source net.Conn, addr string, err error) {
	var failures error
	var furthest string
	var reached uint64
	for _, addr = range addrs {
		switch source, err = saveDump(ctx, dial, addr, disk, path, seen); {
		case err != nil:
			failures = errors.Join(failures, fmt.Errorf("%s: %w", addr, err))
			continue
		case !seen.behind:
			return source, addr, nil
		case furthest == "" || seen.state.index() > reached:
			furthest, reached = addr, seen.state.index()
		}
		source.Close()
	}
	if furthest == "" {
		return nil, "", fmt.Errorf("no running headquarters machine gave a copy:\n%w", failures)
	}
	source, err = saveDump(ctx, dial, furthest, disk, path, seen)
	return source, furthest, err
}

func saveDump(ctx context.Context, dial Dialer, addr string, disk vfs.FS, path string, seen *contents) (net.Conn, error) {
	conn, err := dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = askDump(ctx, conn, request{Backup: true}, seen, func(_ *chunk, frame []byte) error { return mtls.WriteFrame(f, frame) })
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func readDumpFile(disk vfs.FS, path string, seen *contents, take func(*chunk, []byte) error) error {
	f, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return readDump(bufio.NewReader(f), seen, take)
}

// copyPacks fills a folder with the packs that a dump names, as far as good copies exist.
// It stops, and leaves a pack as it is, if that has other pieces than are due.
func copyPacks(ctx context.Context, to *packs, seen *contents, due *berths, newFinder func() finder, fetch fetcher) (made Copy, damage, err error) {
	made = Copy{PieceBytes: seen.state.PieceBytes, Behind: seen.behind}
	hurt := 0
	for _, id := range slices.Sorted(maps.Keys(seen.packs)) {
		if err := due.check(to, id, seen.packs[id].Size); err != nil {
			return made, nil, err
		}
		n, err := copyPack(ctx, to, id, seen.packs[id].Size, due, newFinder, fetch)
		if made.Copied += int64(n); errors.Is(err, ErrDamaged) {
			hurt++
			damage = fmt.Errorf("%d of %d packs are incomplete, such as %w", hurt, len(seen.packs), err)
		} else if err != nil {
			return made, nil, err
		}
	}
	return made, damage, nil
}

// copyPack copies by place, and then compares the pack with the dump. With newFinder, it then looks for each piece that is lacking.
func copyPack(ctx context.Context, to *packs, id packID, size int, due *berths, newFinder func() finder, fetch fetcher) (int, error) {
	copied, err := to.mend(ctx, id, size, fetch)
	isWhole, canLook := err == nil && due.areFilled(to, id, size), newFinder != nil
	if isWhole || err != nil && (!canLook || !errors.Is(err, ErrDamaged)) {
		return copied, err
	}
	entries, err := due.entries(id)
	if err != nil {
		return copied, err
	}
	var find finder = func(context.Context, *entry) ([]byte, error) { return nil, nil }
	if canLook {
		find = newFinder()
	}
	rebuilt, err := to.rebuild(ctx, id, size, entries, find)
	return copied + rebuilt, err
}

// Restore fills the empty archive of a stopped machine from a backup. Started together
// with other empty machines, it founds a new group, and they copy from it.
//
// If some samples in the backup are damaged, it restores the rest and returns ErrDamaged.
func Restore(ctx context.Context, disk vfs.FS, backup, dir string, beside ...Beside) (Copy, error) {
	if _, err := disk.Stat(disk.PathJoin(backup, dumpName)); errors.Is(err, fs.ErrNotExist) {
		return Copy{}, fmt.Errorf("%s is not a finished backup: it has no %s", backup, dumpName)
	}
	from := &packs{fs: disk, dir: disk.PathJoin(backup, packsDir)}
	return restore(ctx, disk, disk.PathJoin(backup, dumpName), dir, beside, func() error { return nil }, func(_ context.Context, at place, take func([]byte) bool) error {
		take(from.read(at))
		return nil
	})
}

// restore calls makeDump once it has the folder, and then reads the file dump.
func restore(ctx context.Context, disk vfs.FS, dump, dir string, beside []Beside, makeDump func() error, fetch fetcher) (Copy, error) {
	to, lock, err := claim(disk, dir)
	if err != nil {
		return Copy{}, err
	}
	defer lock.Close()
	again, err := hasMark(disk, dir, restoringMark)
	if err != nil {
		return Copy{}, err
	}
	for _, name := range []string{ledgerDir, indexDir, dumpName} {
		if _, err := disk.Stat(disk.PathJoin(dir, name)); err == nil && !again {
			return Copy{}, fmt.Errorf("%s already holds an archive; move it away first", dir)
		}
	}
	if err := setMark(disk, dir, restoringMark); err != nil {
		return Copy{}, err
	}
	if err := makeDump(); err != nil {
		return Copy{}, err
	}
	var seen contents
	if err := draftIndex(ctx, disk, dir, slog.New(slog.DiscardHandler), func(take func([]Pair) error) error {
		return readDumpFile(disk, dump, &seen, func(c *chunk, _ []byte) error { return errors.Join(ctx.Err(), take(c.Pairs)) })
	}); err != nil {
		return Copy{}, fmt.Errorf("read %s: %w", dump, err)
	}
	due, err := readBerths(disk, dump)
	if err != nil {
		return Copy{}, fmt.Errorf("read %s: %w", dump, err)
	}
	made, damage, err := copyPacks(ctx, to, &seen, due, nil, fetch)
	if errors.Is(err, errOtherHistory) {
		return Copy{}, fmt.Errorf("%s already holds other samples; move it away first", dir)
	}
	if err == nil {
		err = copyBeside(beside, &damage)
	}
	if err == nil {
		err = adoptDraft(disk, dir)
	}
	if err == nil {
		err = finishRestore(disk, dir)
	}
	if err != nil {
		return Copy{}, err
	}
	return made, damage
}
