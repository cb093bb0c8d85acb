package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

func exportCommand() *cobra.Command {
	var f sampleFlags
	var options client.ExportOptions
	cmd := Command("export (ALERT | SNAPSHOT | latest)", "Save a snapshot as CSV, Parquet or COMTRADE, in a zip with its manifest", cobra.ExactArgs(1), func(s *Session) error {
		if ext := strings.ToLower(filepath.Ext(f.path)); ext != "" && ext != ".zip" {
			return fmt.Errorf("an export is a zip of several files, and not %s: name it .zip, and choose what is in it with --format", ext)
		}
		state, err := f.find(s)
		if err != nil {
			return err
		}
		body, err := s.Export(s.Ctx, f.SampleRequest, options)
		if err != nil {
			return err
		}
		defer body.Close()
		name := filepath.Base(f.Alert + f.Snapshot)
		if state != api.Complete {
			name += "-" + state
		}
		return s.saveSamples(cmp.Or(f.path, name+"-"+strings.ToLower(options.Format)+".zip"), body, state, "missing.csv in the zip")
	})
	cmd.Example = "  windsnap export latest --wait --format excel\n  windsnap export SNAPSHOT --format comtrade --component grid\n  windsnap export alerts --since 7d"
	f.attach(cmd)
	exportFlags(cmd, &options, "csv", "csv, excel, parquet or comtrade")
	cmd.Flags().BoolVar(&options.Full, "full", false, "add reviews, notes, and every farm's layout")
	cmd.AddCommand(exportAlerts(), exportGrid(), exportCertificate())
	return cmd
}

func exportFlags(cmd *cobra.Command, o *client.ExportOptions, format, formats string) {
	cmd.Flags().StringVar(&o.Format, "format", format, formats)
	cmd.Flags().StringVar(&o.Decimal, "decimal", "", "`comma` gives CSV decimal commas, and semicolons between its cells")
}

func exportAlerts() *cobra.Command {
	var f searchFlags
	var options client.ExportOptions
	var path string
	cmd := Command("alerts", "Save alerts as CSV, newest first", cobra.NoArgs, func(s *Session) error {
		if strings.HasPrefix(strings.ToLower(filepath.Ext(path)), ".xls") {
			return errors.New("the file is CSV, which Excel opens: name it .csv")
		}
		search, err := f.search(s)
		if err != nil {
			return err
		}
		body, err := s.ExportAlerts(s.Ctx, search, options)
		if err != nil {
			return err
		}
		defer s.noteUnlinked(search.Farm, notHere)
		defer body.Close()
		written, err := s.save(path, body)
		if err == nil {
			s.note("Wrote %s to %s.", api.Size(written), path)
		}
		return err
	})
	f.attach(cmd)
	exportFlags(cmd, &options, "excel", "excel or csv")
	cmd.Flags().StringVarP(&path, "output", "o", "alerts.csv", "the `file` to write, or - for standard output")
	return cmd
}
