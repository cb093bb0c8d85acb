package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/signed"
)

// These commands talk to no machine, so that the key can stay on a computer of its own.

func upgradeKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "key FILE", Short: "Make the key that signs packages, unless the file exists, and print its public half", Args: withUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := makeKey(args[0]); err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Made %s. Keep it and a copy away from headquarters. Give each edge the line below, in upgrade_keys or by \"windsnap join --upgrade-key\".\n", args[0])
			} else if !errors.Is(err, fs.ErrExist) {
				return err
			}
			file, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			key, err := signed.ParseKey(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), signed.PublicKey(key))
			return nil
		},
	}
}

func makeKey(path string) error {
	_, text, err := signed.NewKey()
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Sync(), f.Close())
}

func upgradeSignCommand() *cobra.Command {
	var keyFile string
	cmd := &cobra.Command{
		Use: "sign --key FILE PACKAGE...", Short: "Sign .upgrade files, in place", Args: withUsage(cobra.MinimumNArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.ReadFile(keyFile)
			if err != nil {
				return err
			}
			key, err := signed.ParseKey(file)
			if err != nil {
				return fmt.Errorf("%s: %w", keyFile, err)
			}
			for _, name := range args {
				p, err := readPackage(name)
				if err != nil {
					return err
				}
				p.Sign(key)
				written, err := durable.Replace(vfs.Default, name, p.Bytes())
				if err != nil {
					return err
				}
				if err := written.Close(); err != nil {
					return err
				}
				m, _ := p.Read() // Parse has read it.
				fmt.Fprintf(cmd.OutOrStdout(), "Signed release %s for %s.\n", m.Release, m.Processor)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the private key's `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	return cmd
}

func readPackage(name string) (signed.Package, error) {
	f, err := os.Open(name)
	if err != nil {
		return signed.Package{}, err
	}
	defer f.Close()
	file, err := io.ReadAll(io.LimitReader(f, signed.MaxSize+1))
	if err != nil {
		return signed.Package{}, err
	}
	p, err := signed.Parse(file)
	if err != nil {
		return p, fmt.Errorf("%s: %w", name, err)
	}
	return p, nil
}
