package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
)

func init() {
	var asJSON bool
	var sensors, layout string
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check rules, and say each back in plain words",
		Long:  "Check the rules in FILE (- is standard input), and say each back in plain words.\nThe status is 0 unless a rule is refused.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cat, err := catalog.Load(sensors, layout)
			if err != nil {
				return err
			}
			name, in := "standard input", os.Stdin
			if args[0] != "-" {
				if in, err = os.Open(args[0]); err != nil {
					return err
				}
				defer in.Close()
				name = args[0]
			}
			var refused error
			for i, rule := range lang.Read(in) {
				r := rule.Check(cat, nil)
				if r.Outcome == lang.Stop {
					refused = errReported
				}
				if asJSON {
					err = json.NewEncoder(os.Stdout).Encode(r)
				} else {
					_, err = fmt.Print("\n"[:min(i, 1)], rule.Report(name, r))
				}
				if err != nil {
					return err
				}
			}
			return refused
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each rule: outcome (ok, ask or stop), tidy, message and more")
	cmd.Flags().StringVar(&sensors, "catalog", "", "a sensor sheet (CSV) or a whole catalogue (JSON); by default the reference turbine")
	cmd.Flags().StringVar(&layout, "layout", "", "a layout sheet (CSV); by default 14 farms of 90 turbines")
	root.AddCommand(cmd)
}
