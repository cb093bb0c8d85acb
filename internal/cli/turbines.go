package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/windsnap/windsnap/api"
)

// turbineFlag lets a flag of turbines' numbers take their names too. It holds those back until the catalogue can be asked.
type turbineFlag struct {
	pflag.Value
	names []string
}

// acceptNames makes a command's flag a turbineFlag.
func acceptNames(cmd *cobra.Command, name string) {
	flag := cmd.Flags().Lookup(name)
	flag.Value = &turbineFlag{Value: flag.Value}
	flag.Usage += ", by number or name"
}

func (f *turbineFlag) Set(text string) error {
	items := []string{text}
	if _, takesSeveral := f.Value.(pflag.SliceValue); takesSeveral {
		items = strings.Split(text, ",")
	}
	for _, item := range items {
		item = strings.TrimSpace(item)
		number, err := strconv.Atoi(item)
		if err != nil {
			f.names = append(f.names, item)
		} else if err := f.Value.Set(strconv.Itoa(number)); err != nil {
			return err
		}
	}
	return nil
}

// findTurbines gives numbers to the turbines that the command's flags name.
func (s *Session) findTurbines() (err error) {
	s.cmd.Flags().Visit(func(flag *pflag.Flag) {
		if f, ok := flag.Value.(*turbineFlag); ok && len(f.names) > 0 && err == nil {
			err = s.number(f)
		}
	})
	return err
}

// number looks up a flag's names. A turbine's own name also says which farm is meant, so it sets --farm.
func (s *Session) number(f *turbineFlag) error {
	cat, err := s.Catalog(s.Ctx)
	if err != nil {
		return err
	}
	known, farmFlag := cat.Names(), s.cmd.Flags().Lookup("farm")
	for _, name := range f.names {
		given := strings.Trim(farmFlag.Value.String(), "[]") // Some commands take several farms.
		var farms []int
		var id int
		for _, farm := range cat.Farms {
			isMeant := !farmFlag.Changed || slices.Contains(strings.Split(given, ","), strconv.Itoa(farm.ID))
			if turbine := known.Typed(farm.ID, name); turbine != nil && isMeant {
				farms, id = append(farms, farm.ID), turbine.ID
			}
		}
		switch {
		case len(farms) == 0 && farmFlag.Changed:
			return fmt.Errorf("farm %s has no turbine %q", given, name)
		case len(farms) == 0:
			return fmt.Errorf("no turbine is called %q", name)
		case len(farms) > 1:
			return fmt.Errorf("several farms have a turbine %q: name one with --farm", name)
		case !farmFlag.Changed:
			err = s.cmd.Flags().Set("farm", strconv.Itoa(farms[0]))
		}
		if err := errors.Join(err, f.Value.Set(strconv.Itoa(id))); err != nil {
			return err
		}
	}
	return nil
}

// forNames returns the catalogue, to name turbines by. If it can't be had, it is nil, and their numbers must do.
func (s *Session) forNames() *api.Catalog {
	s.askedNames.Do(func() { s.names, _ = s.Catalog(s.Ctx) })
	return s.names
}
