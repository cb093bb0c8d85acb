package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/cli/doctor"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// local makes a command that works on this machine's folders, and not through the API.
func local(use, short string, dir *string, run func(*Session) error) *cobra.Command {
	s := &Session{}
	s.cmd = &cobra.Command{Use: use, Short: short, Args: withUsage(cobra.NoArgs), RunE: func(cmd *cobra.Command, _ []string) error {
		s.Ctx = cmd.Context()
		return explain(run(s))
	}}
	s.cmd.Flags().StringVar(dir, "dir", install.Dir(), "`folder` of the settings; $WINDSNAP_DIR sets it for every command")
	return s.cmd
}

func machineFlags(cmd *cobra.Command, m *install.Machine) {
	host, _ := os.Hostname() // Without one, --name is asked for.
	host, _, _ = strings.Cut(host, ".")
	flags := cmd.Flags()
	flags.StringVar(&m.Name, "name", host, "this machine's name")
	flags.StringVar(&m.Address, "address", "", "this machine's own IP address or DNS name, by which the others reach it")
	flags.StringSliceVar(&m.Also, "also", nil, "other `names` and addresses by which browsers and gateways reach it")
	flags.IntVar(&m.Port, "port", enrol.DefaultPort, "the first of its three ports")
	flags.StringVar(&m.Data, "data", install.DefaultData, "`folder` for its data and keys")
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
}

func (s *Session) nextSteps(m *install.Machine, r install.Result) {
	start := "systemctl enable --now " + install.Service(r.Role)
	if m.Dir != install.DefaultDir {
		start = fmt.Sprintf("export WINDSNAP_DIR=%q\n  windsnap %s &", filepath.Dir(r.Settings), r.Role)
	}
	s.say("This machine is set up as %s. Its settings are in %s.\n\nStart it, and check it:\n\n  %s\n  windsnap doctor", r.Identity, r.Settings, start)
	if r.ClockOffset.Abs() > 5*time.Second {
		s.note("\nIts clock is %s from headquarters'. Set it first, and have it follow the site's time server (NTP).", r.ClockOffset.Round(time.Second))
	}
}

func initCommand() *cobra.Command {
	var m install.Machine
	var source install.Source
	cmd := local("init --address ADDRESS [--from BACKUP]", "Set up the first headquarters machine: of a new fleet, or of one that has lost them all", &m.Dir, func(s *Session) error {
		if source.From != "" {
			return s.recover(&m, source)
		}
		if source != (install.Source{}) {
			return errors.New("--before and --signer need --from")
		}
		r, err := install.Init(m)
		if err == nil {
			s.nextSteps(&m, r)
			s.say("\nCommands that root runs here act as an admin. Add the first person with:\n\n  windsnap users add NAME --role admin")
		}
		return err
	})
	machineFlags(cmd, &m)
	cmd.Flags().StringVar(&source.From, "from", "", "go on from a backup: its folder, or the `file` that names its bucket")
	cmd.Flags().StringVar(&source.Signer, "signer", "", "a copy of the `file` credentials/signer.pem, for a backup in a folder")
	BeforeFlag(cmd, &source.Before)
	return cmd
}

// BeforeFlag lets a command choose an earlier backup.
func BeforeFlag(cmd *cobra.Command, before *time.Time) {
	cmd.Flags().TimeVar(before, "before", time.Time{}, []string{time.RFC3339}, "take the bucket's last backup before this `time`, such as 2027-03-01T12:00:00Z")
}

func (s *Session) recover(m *install.Machine, source install.Source) error {
	r, restored, err := install.Recover(s.Ctx, *m, source)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	s.say("%s The earlier headquarters machines are revoked.", restored)
	s.nextSteps(m, r)
	s.say("\nThen check the backup's people and tokens, and make them work again:\n\n  windsnap users confirm")
	return err
}

func joinCommand() *cobra.Command {
	var m install.Machine
	var hq []string
	var replace bool
	cmd := local("join [--farm NUMBER] --address ADDRESS --hq ADDRESS", "Add this machine to a farm or to headquarters; the join code is asked for, or read from standard input", &m.Dir, func(s *Session) error {
		code, err := s.joinCode()
		if err != nil {
			return err
		}
		r, err := install.Join(s.Ctx, m, code, hq, replace)
		if err != nil {
			return err
		}
		if s.nextSteps(&m, r); r.Founder && r.Role == trust.Edge {
			s.say("\nIt is the farm's first edge. The others wait until it has started.")
		}
		if r.Unguided {
			s.note("\nHeadquarters doesn't know the farm's other edges, as after a restore. They find this one if it has the old machine's address.\n"+
				"Otherwise list one of them under peers in %s or, if the farm has no other edge, set join = false there.", r.Settings)
		}
		return nil
	})
	machineFlags(cmd, &m)
	cmd.Flags().IntVar(&m.Farm, "farm", 0, "the farm of an edge; leave it out for a headquarters machine")
	cmd.Flags().StringSliceVar(&hq, "hq", nil, "`addresses` of headquarters' machines; one is enough, unless they are behind NAT")
	cmd.Flags().StringSliceVar(&m.Standby, "hq-standby", nil, "for an edge, the `addresses` at which headquarters would be restored if its site were lost")
	cmd.Flags().StringSliceVar(&m.UpgradeKeys, "upgrade-key", nil, "for an edge, the public `keys` whose packages it may run, as \"windsnap upgrade key\" prints them")
	cmd.Flags().BoolVar(&replace, "replace", false, "take the place of the machine that has this name, and revoke its certificate")
	cmd.Flags().BoolVar(&m.LoseData, "lose-data", false, "with --replace, also if that machine may have the only copy of some samples")
	cobra.CheckErr(cmd.MarkFlagRequired("hq"))
	return cmd
}

// joinCode is never a flag, which other users of the machine could see.
func (s *Session) joinCode() (enrol.Code, error) {
	var text string
	var err error
	if in, ok := s.terminal(); ok {
		fmt.Fprint(s.cmd.ErrOrStderr(), "Join code: ")
		text, err = await(s.Ctx, in, func() (string, error) { return bufio.NewReader(in).ReadString('\n') })
	} else {
		text, err = s.readText("-")
	}
	if err != nil {
		return enrol.Code{}, fmt.Errorf("read the join code: %w", err)
	}
	return enrol.ParseCode(text)
}

func wipeCommand() *cobra.Command {
	var dir, data string
	var yes, lose bool
	cmd := local("wipe", "Delete this machine's data, keys and settings", &dir, func(s *Session) error {
		wipe, err := install.PlanWipe(dir, data)
		switch {
		case err != nil:
			return err
		case wipe.Loss != "" && !lose:
			return fmt.Errorf("nothing was deleted. %s --lose-data goes ahead", wipe.Loss)
		case !yes && !s.confirm("Delete this machine's data, keys and settings?"):
			return errors.New("nothing was deleted; --yes goes ahead without asking")
		}
		return s.done(wipe.Do(), "Wiped. If it has not been replaced or retired, its name is still in the fleet.")
	})
	cmd.Flags().StringVar(&data, "data", install.DefaultData, "the data `folder`, if the settings are gone")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask first")
	cmd.Flags().BoolVar(&lose, "lose-data", false, "also if it holds what may exist nowhere else")
	return cmd
}

func doctorCommand() *cobra.Command {
	var o doctor.Options
	var asJSON bool
	cmd := local("doctor", "Check this machine, its fellows, the link and the sensors, and say what to do", &o.Dir, func(s *Session) error {
		var findings []doctor.Finding
		o.Report = func(f doctor.Finding) {
			if findings = append(findings, f); asJSON {
				return
			}
			if s.say("%-5s %-12s %s", f.Level, f.Check, oneLine(f.Text)); f.Fix != "" {
				s.say("%18s -> %s", "", f.Fix)
			}
		}
		passed := doctor.Run(s.Ctx, o)
		s.asJSON = asJSON
		if err := s.show(findings, nil, func() {}); err != nil || passed {
			return err
		}
		return errors.New("some checks failed")
	})
	flags := cmd.Flags()
	flags.BoolVar(&o.TestAlert, "test-alert", false, "also raise an alert that is marked as a test, and wait until it is saved")
	flags.IntVar(&o.Farm, "farm", 0, "the test alert's farm, at headquarters")
	flags.IntVar(&o.Turbine, "turbine", 0, "the test alert's turbine (default: the farm's first)")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
