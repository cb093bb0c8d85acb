// Package cli is the commands that work through the HTTP API, and those that install a
// machine. The first know nothing that an outside program could not ask, and all print
// the API's own JSON with --json.
package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/cli/install"
)

// Commands returns the verbs.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		rulesCommand(), alertsCommand(), snapshotCommand(), exportCommand(), casesCommand(), trendsCommand(), eventsCommand(), catalogCommand(), fleetCommand(), handoverCommand(), openCommand(),
		usersCommand(), tokensCommand(), gatewaysCommand(), webhooksCommand(), retentionCommand(), budgetCommand(), auditCommand(),
		settingsCommand(), bundleCommand(),
		upgradeCommand(), initCommand(), joinCommand(), doctorCommand(), wipeCommand(), codesCommand(), certificatesCommand(),
	}
}

// Session is one run of a command.
type Session struct {
	*client.API
	Ctx  context.Context
	Args []string

	cmd                  *cobra.Command
	asJSON, trustsFolder bool

	askedNames sync.Once
	names      *api.Catalog
}

// Command makes a command that calls the API, with the flags that say where it is.
func Command(use, short string, args cobra.PositionalArgs, run func(*Session) error) *cobra.Command {
	var given client.Profile
	s := &Session{}
	s.cmd = &cobra.Command{Use: use, Short: short, Args: withUsage(args)}
	s.cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options, own, err := s.connection(given)
		if err != nil {
			return err
		}
		var warned sync.Once
		options.OnProblem = func(address, problem string) {
			warned.Do(func() { s.note("THIS MAY BE INCOMPLETE: it is from %s, and %s.", address, problem) })
		}
		if s.API, err = client.NewAPI(options); err != nil {
			return err
		}
		defer s.Close()
		if own { // The service may only just have been started.
			ctx, cancel := context.WithTimeout(cmd.Context(), install.StartsWithin)
			_ = s.WaitReady(ctx) // If it is not ready, the request says why.
			cancel()
		}
		s.Ctx, s.Args = cmd.Context(), args
		if err := s.findTurbines(); err != nil {
			return explain(err)
		}
		return explain(run(s))
	}
	flags := s.cmd.Flags()
	flags.StringSliceVar(&given.Addresses, "url", nil, "`addresses` of headquarters or of one farm (default $WINDSNAP_URL)")
	flags.StringVar(&given.TokenFile, "token-file", "", "`file` that holds the token (default $WINDSNAP_TOKEN_FILE, or the token in $WINDSNAP_TOKEN)")
	flags.StringVar(&given.CAFile, "ca", "", "PEM `file` of the authority behind https addresses (default $WINDSNAP_CA)")
	flags.BoolVar(&s.trustsFolder, "trust-folder", false, "trust this folder's "+client.ProfileFile+" from now on, as it is")
	flags.BoolVar(&s.asJSON, "json", false, "print JSON")
	return s.cmd
}

func withUsage(args cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, given []string) error {
		err := args(cmd, given)
		switch {
		case err == nil:
			return nil
		case cmd.HasSubCommands() && !strings.Contains(cmd.Use, " "):
			return fmt.Errorf("%w; \"%s --help\" lists the commands", err, cmd.CommandPath())
		}
		return fmt.Errorf("write it as: %s", cmd.UseLine())
	}
}

// group makes a verb that has others below it. Alone, it shows their list.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: withUsage(cobra.NoArgs), RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// explain adds to a refusal all else that the server said.
func explain(err error) error {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		return err
	}
	text := err.Error()
	if check := refusal.Check; check != nil {
		if check.Marked != "" && !strings.Contains(text, check.Marked) {
			text += "\n\n" + indent(check.Marked)
		}
		if check.Fix != "" && !strings.Contains(text, check.Fix) {
			text += "\n\nPerhaps:\n" + indent(check.Fix)
		}
	}
	if refusal.Code == api.CodeNeedsConfirm {
		text += "\n\nIf the rule is right as it is, add --yes."
	}
	for _, problem := range refusal.Problems {
		text += "\n" + indent(problem)
	}
	return errors.New(printable(text))
}
