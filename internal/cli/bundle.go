package cli

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func bundleCommand() *cobra.Command {
	var path, edge string
	cmd := ofFarm("bundle", "Fetch the logs, health, settings and profiles of a farm's edges, with no secret", cobra.NoArgs, func(s *Session, farm int) error {
		body, err := s.Bundle(s.Ctx, farm, edge)
		if err != nil {
			return err
		}
		defer body.Close()
		s.note("Asking farm %d. Alerts and snapshots cross its link first.", farm)
		path = cmp.Or(path, fmt.Sprintf("windsnap-farm%d-%s.zip", farm, stamp(api.At(time.Now()), "20060102-150405")))
		var whole bytes.Buffer
		written, err := s.save(path, io.TeeReader(body, &whole))
		if err != nil {
			return err
		}
		files, err := zip.NewReader(bytes.NewReader(whole.Bytes()), written)
		if err != nil {
			return fmt.Errorf("%s is not whole: %w", path, err)
		}
		s.note("Wrote %s to %s.", api.Size(written), path)
		if missing, err := fs.ReadFile(files, api.BundleMissing); err == nil {
			s.note("It lacks:\n%s", indent(string(missing)))
		}
		return nil
	})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the `file` to write, or - for standard output")
	cmd.Flags().StringVar(&edge, "edge", "", "only the edge with this `name`")
	return cmd
}
