// Package doctor checks one installed machine, its fellows and its link. Every finding
// that is not good says what to do. Only the test alert changes anything.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Level says how bad a finding is.
type Level string

// The levels.
const (
	Good    Level = "ok"
	Warning Level = "warn"
	Failure Level = "FAIL"
)

// Finding is the result of one check.
type Finding struct {
	Level Level  `json:"level"`
	Check string `json:"check"`
	Text  string `json:"text"`
	Fix   string `json:"fix,omitempty"`
}

// Options say what to check.
type Options struct {
	Dir string // The folder of the settings.
	// TestAlert also raises an alert on Turbine, or the farm's first. Farm is needed at headquarters.
	TestAlert     bool
	Farm, Turbine int
	// Report is called for each finding in turn.
	Report func(Finding)
}

const callLimit = 8 * time.Second

type doctor struct {
	Options
	ctx     context.Context
	machine install.Installed
	creds   *trust.Credentials
	api     *client.API
	fleet   *api.Fleet // Nil unless the service has answered.
	holders []api.Certificate
	// hqAnswers is set once a registrar has answered.
	hqAnswers bool
	failed    bool
}

// Run makes every check that it can, and reports whether none failed.
func Run(ctx context.Context, o Options) bool {
	d := &doctor{Options: o, ctx: ctx}
	if !d.settings() {
		return false
	}
	d.certificate()
	d.service()
	if d.api != nil {
		defer d.api.Close()
	}
	for _, check := range []func(){d.disk, d.sync, d.memory, d.peers, d.headquarters, d.health, d.gateways} {
		check()
	}
	if o.TestAlert {
		d.testAlert()
	}
	return !d.failed
}

func (d *doctor) good(check, format string, args ...any) {
	d.Report(Finding{Good, check, fmt.Sprintf(format, args...), ""})
}

// found reports a finding that is not good, and so needs a fix.
func (d *doctor) found(level Level, check, fix, format string, args ...any) {
	d.failed = d.failed || level == Failure
	d.Report(Finding{level, check, fmt.Sprintf(format, args...), fix})
}

func (d *doctor) unit() string { return install.Service(d.machine.Role) }

const rejoin = `Stop the service, run "windsnap wipe", and then "windsnap join --replace" with a new code.`

func (d *doctor) settings() bool {
	var err error
	switch d.machine, err = install.Find(d.Dir); {
	case errors.Is(err, install.ErrNotInstalled):
		d.found(Failure, "settings", `Run "windsnap join", or "windsnap init" on the first headquarters machine. --dir names another folder.`, "%s", err)
		return false
	case err != nil:
		d.found(Failure, "settings", "Correct the file, and restart the service.", "%s", err)
		return false
	}
	if d.machine.Role == trust.Edge {
		d.machine.Edge = edge.SettingsInForce(vfs.Default, d.machine.Edge)
	}
	switch d.creds, err = trust.Load(d.machine.Data); {
	case errors.Is(err, fs.ErrPermission):
		d.found(Failure, "certificate", "Run this with sudo.", "%s", err)
		return false
	case err != nil:
		d.found(Failure, "certificate", "Check that the data folder's disk is mounted. If the files are lost: "+rejoin, "%s", err)
		return false
	}
	id := d.creds.Identity()
	if id.Role != d.machine.Role || id.Name != d.machine.Name || id.Farm != d.machine.Farm {
		d.found(Failure, "settings", "Put the name and farm back as they were.", "%s names another machine than the certificate, which is for %s", d.machine.File, id)
		return false
	}
	d.good("settings", "%s is for %s", d.machine.File, id)
	return true
}

// service asks the running machine for its view of the fleet.
func (d *doctor) service() {
	if !d.ports() {
		return
	}
	file := filepath.Join(d.Dir, install.ProfileFile)
	profile, err := client.LoadProfile(file)
	var options client.APIOptions
	if err == nil {
		options, err = profile.Options()
	}
	if err == nil {
		d.api, err = client.NewAPI(options)
	}
	var fleet api.Fleet
	ctx, cancel := context.WithTimeout(d.ctx, callLimit)
	defer cancel()
	if err == nil {
		starting, cancel := context.WithTimeout(ctx, install.StartsWithin)
		_ = d.api.WaitReady(starting) // If it is not ready, the fleet says why.
		cancel()
		fleet, err = d.api.Fleet(ctx)
	}
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case refused && refusal.Code == api.CodeSignIn:
		d.found(Failure, "service", fmt.Sprintf(`Run "windsnap tokens setup %s > %s".`, d.machine.Data, profile.TokenFile), "%s", err)
	case refused:
		d.found(Failure, "service", d.quorumFix(), "%s", err)
	case err != nil:
		d.found(Failure, "service", fmt.Sprintf("Check that the address and ca_file in %s match web and web_cert in the settings.", file), "its API does not answer: %s", err)
	default:
		d.fleet = &fleet
		d.holders, _ = d.api.Certificates(ctx) // They only add to the checks, and a viewer's token gets none.
		if fleet.Problem == "" {
			d.good("service", "ready")
		} else {
			d.found(Failure, "service", d.quorumFix(), "not ready: %s", fleet.Problem)
		}
	}
}

func (d *doctor) quorumFix() string {
	return fmt.Sprintf(`After a start, wait a minute. Then put right what fails below, and read "journalctl -u %s".`, d.unit())
}
