package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/cli"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func init() {
	var before time.Time
	restoreCommand := archiveCommand("restore FOLDER|FILE", "Fill a stopped, empty headquarters machine from a backup in a folder, or in the bucket that a file names",
		func(ctx context.Context, out io.Writer, s settings.HQ, from string) error {
			return restore(ctx, out, s, from, before)
		})
	cli.BeforeFlag(restoreCommand, &before)
	root.AddCommand(archiveCommand("backup FOLDER", "Copy all that headquarters has saved into a folder, while it runs", backUp), restoreCommand)
}

func archiveCommand(use, short string, run func(context.Context, io.Writer, settings.HQ, string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	path := cmd.Flags().String("settings", "", "this headquarters machine's settings file")
	cobra.CheckErr(cmd.MarkFlagRequired("settings"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := checkLocal(args[0]); err != nil {
			return err
		}
		s, err := settings.Load[settings.HQ](*path)
		if err != nil {
			return err
		}
		return run(cmd.Context(), cmd.OutOrStdout(), s, args[0])
	}
	return cmd
}

// remotePlace matches a URL, and the HOST:PATH of tools that copy. A colon between digits is a time's.
var remotePlace = regexp.MustCompile(`^[^/]*(\D:|:\D|:$)`)

func checkLocal(folder string) error {
	if !filepath.IsAbs(folder) && remotePlace.MatchString(folder) {
		return fmt.Errorf("%s looks like an address, and not a path on this machine. A bucket is named in a file, for the setting backup. For a folder of that name, begin it with ./", folder)
	}
	return nil
}

func backUp(ctx context.Context, out io.Writer, s settings.HQ, folder string) error {
	creds, err := trust.Load(s.Data)
	if err != nil {
		return err
	}
	if err := enrol.Recall(&s.Node, creds); err != nil {
		return err
	}
	addrs := []string{s.Listen}
	for _, name := range slices.Sorted(maps.Keys(s.Peers)) {
		if name != s.Name {
			addrs = append(addrs, s.Peers[name])
		}
	}
	made, err := backup.ToFolder(ctx, func(ctx context.Context, addr, service string) (net.Conn, error) {
		return mtls.DialTLS(ctx, creds, addr, service)
	}, addrs, durable.Private, folder)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	saved := "every record"
	if made.Behind {
		saved = "the records"
		err = errors.Join(err, errors.New("no machine could prove that it was up to date, so the backup may lack the latest changes. It can be restored all the same"))
	}
	fmt.Fprintf(out, "Backed up %s and %.1f MB of samples to %s (%.1f MB were new).\n", saved, float64(made.PieceBytes)/1e6, folder, float64(made.Copied)/1e6)
	return err
}

func restore(ctx context.Context, out io.Writer, s settings.HQ, from string, before time.Time) error {
	made, err := backup.Restore(ctx, durable.Private, from, before, filepath.Join(s.Data, datadir.Archive))
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	fmt.Fprintln(out, made)
	fmt.Fprintln(out, "If there are other headquarters machines, stop them and move their archive folders away. Then start them all.")
	fmt.Fprintln(out, `The backup's people and tokens may have been revoked since. Once headquarters runs, check them, and run "windsnap users confirm" as root.`)
	return err
}
