package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
)

func catalogCommand() *cobra.Command {
	cmd := group("catalog", "Show or replace the list of farms, turbines and sensors", catalogImport(), catalogBrowse(),
		Command("show [WORD]...", "List the farms, and the sensors or those that match some words", cobra.ArbitraryArgs, showCatalog),
		Command("sheet (sensors | layout)", "Print the CSV that \"import\" reads, to start from", cobra.ExactArgs(1), printSheet),
		Command("set FILE", "Replace the catalogue with JSON, as \"show --json\" prints it", cobra.ExactArgs(1), setCatalog))
	cmd.Aliases = []string{"catalogue"}
	return cmd
}

func showCatalog(s *Session) error {
	cat, err := s.Catalog(s.Ctx)
	return s.show(cat, err, func() {
		if len(s.Args) == 0 {
			s.say("Catalogue version %d\n", cat.Version)
			columns(s, cat.Farms, "There is no farm yet.", "FARM|NAME|TURBINES", func(f *catalog.Farm) []any { return []any{f.ID, f.Name, len(f.Turbines)} })
			s.say("")
		}
		var kinds []api.Kind
		for _, id := range cat.InUse() {
			k, matches := cat.Kinds[id], true
			text := catalog.Fold(fmt.Sprint(k.Name, " ", k.Component, k.Aliases, k.Tags, k.Former))
			for word := range strings.FieldsSeq(catalog.Fold(strings.Join(s.Args, " "))) {
				matches = matches && strings.Contains(text, word)
			}
			if matches {
				kinds = append(kinds, k)
			}
		}
		columns(s, kinds, "No sensor matches.", "KIND|NAME|COMPONENT|COUNT|UNIT|HZ|RANGE|TAGS", func(k *api.Kind) []any {
			return []any{k.ID, k.Name, k.Component, k.Count, k.Unit, k.Hz, rangeOf(k), strings.Join(slices.Concat(k.Tags, k.Aliases), "; ")}
		})
	})
}

// rangeOf is what a working sensor measures, if the catalogue says.
func rangeOf(k *api.Kind) string {
	if k.Min == k.Max {
		return ""
	}
	return fmt.Sprint(api.Float(k.Min), " to ", api.Float(k.Max))
}

func printSheet(s *Session) error {
	if s.Args[0] != "sensors" && s.Args[0] != "layout" {
		return errors.New("the sheets are sensors and layout")
	}
	body, err := s.Get(s.Ctx, "/catalog/"+s.Args[0]+".csv", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(s.cmd.OutOrStdout(), body)
	return err
}

func setCatalog(s *Session) error {
	text, err := s.readText(s.Args[0])
	if err != nil {
		return err
	}
	var cat api.Catalog
	in := json.NewDecoder(strings.NewReader(text))
	in.DisallowUnknownFields()
	if err := in.Decode(&cat); err != nil {
		return fmt.Errorf("%s is not a catalogue in JSON (%w); for a spreadsheet, use \"catalog import\"", s.Args[0], err)
	}
	change, err := s.SetCatalog(s.Ctx, &cat)
	return s.show(change, err, func() { s.catalogChange(&change, false) })
}

func catalogImport() *cobra.Command {
	var sensors, layout string
	var req api.CatalogImport
	cmd := Command("import", "Make the next catalogue from a site's spreadsheets, saved as CSV", cobra.NoArgs, func(s *Session) (err error) {
		if sensors == "" && layout == "" {
			return errors.New("give --sensors, --layout or both")
		}
		if req.Sensors, err = s.readBytes(sensors); err != nil {
			return err
		}
		if req.Layout, err = s.readBytes(layout); err != nil {
			return err
		}
		change, err := s.ImportCatalog(s.Ctx, req)
		return s.show(change, err, func() { s.catalogChange(&change, req.DryRun) })
	})
	cmd.Example = "  windsnap catalog import --sensors sensors.csv --layout turbines.csv --dry-run"
	cmd.Flags().StringVar(&sensors, "sensors", "", "the `file` that lists the sensors")
	cmd.Flags().StringVar(&layout, "layout", "", "the `file` that lists the turbines")
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "check the files, and change nothing")
	return cmd
}

func (s *Session) readBytes(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	in, err := s.open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	const limit = 11 << 20 // Two of them fit in a request, as Base64.
	data, err := io.ReadAll(io.LimitReader(in, limit+1))
	if err == nil && (len(data) == 0 || len(data) > limit) {
		err = fmt.Errorf("%s must hold something, and at most %d MiB", path, limit>>20)
	}
	return data, err
}

func (s *Session) catalogChange(c *api.CatalogChange, dryRun bool) {
	lead := "The catalogue is now"
	if !c.Changed {
		lead = "Nothing differs, so the catalogue stays at"
	} else if dryRun {
		lead = "Nothing was changed. The catalogue would become"
	}
	s.say("%s version %d: %s, %s, %s.", lead, c.Version, api.Count(c.Farms, "farm"), api.Count(c.Turbines, "turbine"), api.Count(c.Sensors, "sensor"))
	if c.Rules > 0 {
		s.say("Checked %s against it.", api.Count(c.Rules, "rule"))
	}
	for _, note := range c.Notes {
		s.say("%s", indent(note))
	}
}
