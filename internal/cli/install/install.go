// Package install makes a machine part of a fleet, and takes it out again. It writes the
// settings file, the credentials, and an admin's token for that machine alone.
//
// It overwrites no machine's credentials, and deletes no unsent snapshot unasked.
package install

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/osfile"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/access"
)

// Where a machine keeps things, unless told otherwise.
const (
	DefaultDir  = "/etc/windsnap"
	DefaultData = "/var/lib/windsnap"
)

// StartsWithin is how long a command waits for a service that has just been started.
const StartsWithin = 3 * time.Second

// The files beside the settings.
const (
	ProfileFile   = "client.toml"
	tokenFile     = "admin.token"
	AuthorityFile = "ca.pem"
)

// Dir returns the folder of this machine's settings.
func Dir() string { return cmp.Or(os.Getenv("WINDSNAP_DIR"), DefaultDir) }

// SettingsFile returns where a folder has the settings for a role.
func SettingsFile(dir string, role trust.Role) string {
	return filepath.Join(dir, string(role)+".toml")
}

// Machine is what a technician says about a new machine.
type Machine struct {
	Name string
	Farm int // Zero at headquarters.
	// Address is where its fellows reach it, and Also its other names and addresses.
	Address   string
	Also      []string
	Port      int
	Dir, Data string
	// LoseData lets it replace a machine that may have the only copy of some samples.
	LoseData bool
	// Standby is where an edge looks for headquarters if its site is lost.
	Standby []string
	// UpgradeKeys are those whose packages an edge may run.
	UpgradeKeys []string

	backup string // For settings.HQ.
}

// Result is a machine that is ready to start.
type Result struct {
	trust.Identity
	Settings, Web string
	// Founder is set on the machine that its group can't begin without.
	Founder bool
	// Unguided is set if it must join others whose addresses headquarters doesn't have.
	Unguided bool
	// ClockOffset is this machine's clock minus headquarters', roughly.
	ClockOffset time.Duration
}

func (m *Machine) hosts() []string { return append([]string{m.Address}, m.Also...) }

func (m *Machine) at(offset int) string {
	return net.JoinHostPort(m.Address, strconv.Itoa(m.Port+offset))
}

// bind listens on every address, unless the machine is only for this computer.
func (m *Machine) bind(offset int) string {
	if ip, _ := netip.ParseAddr(m.Address); ip.IsLoopback() {
		return m.at(offset)
	}
	return ":" + strconv.Itoa(m.Port+offset)
}

// prepare finds all that could go wrong on this machine before a code is spent.
func (m *Machine) prepare() error {
	if err := checkNew(filepath.Join(m.Data, datadir.Archive)); err != nil {
		return err
	}
	return m.prepareForRestore()
}

func checkNew(files ...string) error {
	for _, file := range files {
		if _, err := os.Stat(file); err == nil {
			return fmt.Errorf(`this machine is set up already, since %s exists; "windsnap wipe" makes it new`, file)
		}
	}
	return nil
}

// prepareForRestore is prepare, but allows an archive.
func (m *Machine) prepareForRestore() (err error) {
	m.Name, m.Address = strings.ToLower(strings.TrimSpace(m.Name)), strings.ToLower(strings.TrimSpace(m.Address))
	for i := range m.Also {
		m.Also[i] = strings.ToLower(strings.TrimSpace(m.Also[i]))
	}
	if _, _, err := net.SplitHostPort(m.Address); err == nil {
		return errors.New("give --address without a port, and the port as --port")
	}
	if err := access.CheckHolder(m.Name, m.hosts()); err != nil {
		return err
	}
	if m.Port < 1 || m.Port > 65535-enrol.ThirdOffset {
		return errors.New("--port must be from 1 to 65533")
	}
	for _, dir := range []*string{&m.Dir, &m.Data} {
		if *dir, err = filepath.Abs(*dir); err != nil {
			return err
		}
	}
	if err := checkNew(SettingsFile(m.Dir, trust.HQ), SettingsFile(m.Dir, trust.Edge), filepath.Join(m.Data, datadir.Ledger), trust.NodeFile(m.Data)); err != nil {
		return err
	}
	for offset := range enrol.ThirdOffset + 1 {
		l, err := net.Listen("tcp", m.at(offset))
		if err != nil {
			return fmt.Errorf("this machine can't listen at %s: --address must be its own, and the three ports from --port must be free (%w)", m.at(offset), err)
		}
		l.Close()
	}
	for dir, mode := range map[string]fs.FileMode{m.Dir: 0o755, m.Data: 0o700} {
		if err := writable(dir, mode); err != nil {
			return fmt.Errorf("can't write to %s: use sudo, or name other folders with --dir and --data (%w)", dir, err)
		}
	}
	return nil
}

func writable(dir string, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, mode); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, ".probe-*")
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), os.Remove(f.Name()), durable.MakeDir(vfs.Default, dir))
}

// Init makes a new fleet, with this as its first headquarters machine.
func Init(m Machine) (Result, error) {
	if err := m.prepare(); err != nil {
		return Result{}, err
	}
	authority, err := trust.NewAuthority()
	if err != nil {
		return Result{}, err
	}
	return m.found(authority, nil)
}

// found sets up the first machine of a headquarters.
func (m *Machine) found(authority *trust.Authority, revoked []trust.Revocation) (Result, error) {
	id := trust.Identity{Role: trust.HQ, Name: m.Name, Serial: time.Now().Unix()}
	for _, r := range revoked {
		if r.Role == id.Role && r.Name == id.Name {
			id.Serial = max(id.Serial, r.Below)
		}
	}
	creds, err := authority.Issue(id, m.hosts()...)
	if err != nil {
		return Result{}, err
	}
	creds.Revoke(revoked...)
	if err := authority.Save(m.Data); err != nil {
		return Result{}, err
	}
	return m.write(creds, enrol.Admission{Peers: map[string]string{m.Name: m.at(0)}, Founder: true})
}

// Join adds this machine to its farm, or to headquarters, with a code for that. With
// replace, it takes the place of the machine that has its name.
func Join(ctx context.Context, m Machine, code enrol.Code, hq []string, replace bool) (Result, error) {
	if err := m.prepare(); err != nil {
		return Result{}, err
	}
	if len(hq) == 0 {
		return Result{}, errors.New("--hq must name a headquarters machine")
	}
	for _, key := range m.UpgradeKeys {
		if err := signed.CheckPublicKey(key); err != nil {
			return Result{}, fmt.Errorf("--upgrade-key: %w", err)
		} else if m.Farm == 0 {
			return Result{}, errors.New("--upgrade-key is only for an edge")
		}
	}
	hq, err := withPorts("--hq", hq)
	if err == nil {
		m.Standby, err = withPorts("--hq-standby", m.Standby)
	}
	if err != nil {
		return Result{}, err
	}
	creds, admission, err := enrol.Join(ctx, code, hq, enrol.JoinRequest{Farm: m.Farm, Name: m.Name, Address: m.at(0), Hosts: m.hosts(), Replace: replace, LoseData: m.LoseData})
	if _, refused := errors.AsType[*api.Error](err); refused {
		return Result{}, err
	} else if errors.Is(err, enrol.ErrOtherFleet) {
		return Result{}, fmt.Errorf("%w\nThe code was not sent. Check --hq, and that the code was made there", err)
	} else if err != nil {
		return Result{}, fmt.Errorf("%w\nCheck that headquarters is running, and that firewalls let this machine out to that TCP port", err)
	}
	offset := time.Since(admission.Now.UTC())
	if admission.AuthorityKey != nil {
		authority, err := trust.AuthorityWith(creds.Authority(), admission.AuthorityKey)
		if err != nil {
			return Result{}, err
		}
		if err := authority.Save(m.Data); err != nil {
			return Result{}, err
		}
	}
	// A farm that reaches headquarters by other addresses than its own, as through NAT, keeps those.
	if own := slices.Sorted(maps.Values(admission.HQ)); !slices.ContainsFunc(hq, func(addr string) bool { return !slices.Contains(own, addr) }) {
		hq = own
	}
	result, err := m.write(creds, admission, hq...)
	result.ClockOffset = offset
	return result, err
}

func withPorts(flag string, hosts []string) (addrs []string, err error) {
	for _, host := range hosts {
		if host = strings.ToLower(strings.TrimSpace(host)); host == "" || strings.Contains(host, "/") {
			return nil, fmt.Errorf("%s takes names or addresses such as hq1.example.com or 10.0.0.5:%d, and not %q", flag, enrol.DefaultPort, host)
		}
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(strings.Trim(host, "[]"), strconv.Itoa(enrol.DefaultPort))
		}
		addrs = append(addrs, host)
	}
	return addrs, nil
}

// write saves the settings last, since the service starts at boot once they exist.
func (m *Machine) write(creds *trust.Credentials, admission enrol.Admission, hq ...string) (Result, error) {
	id, token := creds.Identity(), access.NewToken()
	result := Result{Identity: id, Settings: SettingsFile(m.Dir, id.Role), Web: m.at(enrol.WebOffset), Founder: admission.Founder}
	result.Unguided = !admission.Founder && len(admission.Peers) == 1
	if err := errors.Join(creds.Save(m.Data), creds.SaveRevocations(m.Data), access.WriteSetup(m.Data, token)); err != nil {
		return result, err
	}
	authority, err := os.ReadFile(trust.AuthorityFile(m.Data))
	if err != nil {
		return result, err
	}
	profile := client.Profile{Addresses: []string{result.Web}, TokenFile: filepath.Join(m.Dir, tokenFile), CAFile: filepath.Join(m.Dir, AuthorityFile)}
	if err := errors.Join(handOver(m.Data),
		osfile.Replace(profile.CAFile, authority, 0o644),
		osfile.Replace(profile.TokenFile, []byte(token+"\n"), 0o600),
		profile.Save(filepath.Join(m.Dir, ProfileFile)),
	); err != nil {
		return result, err
	}
	text, err := render(settings.Edge{
		Node: settings.Node{Name: m.Name, Data: m.Data, Listen: m.bind(0), Web: m.bind(enrol.WebOffset), Peers: admission.Peers, Join: !admission.Founder},
		Farm: id.Farm, HQ: hq, Standby: m.Standby, UpgradeKeys: m.UpgradeKeys, Ingest: m.bind(enrol.ThirdOffset),
	}, m.backup)
	if err != nil {
		return result, err
	}
	return result, osfile.Replace(result.Settings, text, 0o644)
}
