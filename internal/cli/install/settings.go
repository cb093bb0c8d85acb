package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"text/template"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// A table must come last in TOML, which would swallow a line added at the end. So peers is inline.
const settingsText = `# Restart the service after a change. "windsnap doctor" checks this file.

# {{if .Farm}}The name and the farm are{{else}}The name is{{end}} in the machine's certificate, and can't change.
name = {{printf "%q" .Name}}
{{- if .Farm}}
farm = {{.Farm}}
{{- end}}
data = {{printf "%q" .Data}}
{{if .Farm}}
listen = "{{.Listen}}"  # TCP, for the farm's other edges.
web    = "{{.Web}}"  # Pages, API and metrics.
ingest = "{{.Ingest}}"  # Gateways that speak the batch protocol.
# influx = ":8086"  # Gateways that speak InfluxDB's line protocol, such as Telegraf.
# mqtt   = ":8883"  # Gateways that speak MQTT or Sparkplug B.

# Headquarters' machines: UDP on this port, and TCP two above it for certificates.
hq = {{template "list" .HQ}}
{{if .Standby}}hq_standby = {{template "list" .Standby}}{{else}}# hq_standby = ["standby.example.com:7400"]{{end}}  # Where it would be restored, if its site were lost.
# link_mbps = 2  # Caps the farm's use of its link. Set the same on every edge.

# The public keys whose packages it may run. Without one, it takes no upgrade over the link.
{{if .UpgradeKeys}}upgrade_keys = {{template "list" .UpgradeKeys}}{{else}}# upgrade_keys = []{{end}}

# Disk budgets: for the log of all samples, and for older ones that unsent snapshots and slow rules need.
# hold_mb   = 16000  # If not set, it grows to half of the disk that is left.
# outbox_mb = 12000
{{else}}
# UDP for farms, and TCP for headquarters' other machines. Machines join and renew
# their certificates on the TCP port two above it.
listen = "{{.Listen}}"
web    = "{{.Web}}"  # Pages, API and metrics.

# site     = "https://windsnap.example.com"  # The pages' address, for links in webhooks.
# web_cert = "site.pem"  # The site's own certificate for the pages.
# web_key  = "site.key"

{{if .Backup}}backup = {{printf "%q" .Backup}}{{else}}# backup = "/var/lib/windsnap/credentials/backup.toml"{{end}}  # Names the bucket for scheduled backups.
{{end}}
# How this machine first finds its fellows. From then on it keeps a list of its own.
peers = { {{- $comma := ""}}{{range $name, $addr := .Peers}}{{$comma}} "{{$name}}" = "{{$addr}}"{{$comma = ","}}{{end}} }
join  = {{.Join}}  # False only on the machine that began the group.
{{define "list"}}[{{range $i, $addr := .}}{{if $i}}, {{end}}"{{$addr}}"{{end}}]{{end}}`

// render writes an edge's settings or, with no farm, a headquarters machine's.
func render(s settings.Edge, backup string) ([]byte, error) {
	var text bytes.Buffer
	err := template.Must(template.New("").Parse(settingsText)).Execute(&text, struct {
		settings.Edge
		Backup string
	}{s, backup})
	return text.Bytes(), err
}

// Installed is a machine's settings. At headquarters only Node is set.
type Installed struct {
	settings.Edge
	Role trust.Role
	File string
}

// Find reads the settings in a folder.
func Find(dir string) (Installed, error) {
	edgeFile, hqFile := SettingsFile(dir, trust.Edge), SettingsFile(dir, trust.HQ)
	if _, err := os.Stat(edgeFile); !errors.Is(err, fs.ErrNotExist) {
		s, err := settings.Load[settings.Edge](edgeFile)
		return Installed{s, trust.Edge, edgeFile}, err
	}
	s, err := settings.Load[settings.HQ](hqFile)
	if errors.Is(err, fs.ErrNotExist) {
		return Installed{}, fmt.Errorf("%s has no %s or %s: %w", dir, filepath.Base(edgeFile), filepath.Base(hqFile), ErrNotInstalled)
	}
	return Installed{settings.Edge{Node: s.Node}, trust.HQ, hqFile}, err
}

// ErrNotInstalled means that a folder has no settings.
var ErrNotInstalled = errors.New("this machine is not set up")

// Service names the systemd unit for a role.
func Service(role trust.Role) string { return "windsnap-" + string(role) }
