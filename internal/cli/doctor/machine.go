package doctor

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

const day = 24 * time.Hour

func date(t time.Time) string { return t.UTC().Format(time.DateOnly) }

func gigabytes[T int64 | uint64](bytes T) string { return fmt.Sprintf("%.1f GB", float64(bytes)/1e9) }

func (d *doctor) certificate() {
	own, authority := d.creds.Certificate().Leaf, d.creds.Authority()
	const fix = "It renews by itself within 10 minutes once the service runs and headquarters answers. Put right what fails below."
	switch now := time.Now(); {
	case now.Before(own.NotBefore):
		d.found(Failure, "certificate", clockFix, "it begins on %s, and this machine thinks it is %s", date(own.NotBefore), date(now))
	case now.After(own.NotAfter):
		d.found(Failure, "certificate", "Check this machine's date. "+fix, "it ended on %s", date(own.NotAfter))
	case enrol.Problems(d.creds) != nil:
		d.found(Warning, "certificate", fix, "it has not been renewed, and ends on %s", date(own.NotAfter))
	case time.Until(authority.NotAfter) < 2*trust.Lifetime:
		d.found(Warning, "certificate", "Plan a new fleet, and join every machine to it.", "the fleet's authority ends on %s", date(authority.NotAfter))
	default:
		d.good("certificate", "lasts until %s, and renews by itself", date(own.NotAfter))
	}
}

// ports reports whether the service seems to run. It tells by which ports it could take itself.
func (d *doctor) ports() bool {
	m := d.machine
	ports := [][2]string{{"listen", m.Listen}, {"web", m.Web}, {"ingest", m.Ingest}, {"influx", m.Influx}, {"mqtt", m.MQTT}}
	if _, err := os.Stat(trust.SignerFile(m.Data)); err == nil {
		registrar, _ := enrol.RegistrarOf(m.Listen) // The service reports a port that is no number.
		ports = append(ports, [2]string{"joining", registrar})
	}
	taken, free := sortPorts(ports)
	// The service may have been started a moment ago.
	for end := time.Now().Add(install.StartsWithin); free != nil && time.Now().Before(end) && chans.Sleep(d.ctx, 100*time.Millisecond); {
		taken, free = sortPorts(ports)
	}
	switch {
	case free == nil:
		d.good("ports", "listening: %s", strings.Join(taken, ", "))
		return true
	case taken == nil:
		d.found(Failure, "service", fmt.Sprintf(`Run "systemctl enable --now %s". If it stops again, "journalctl -u %[1]s" says why.`, d.unit()), "windsnap is not running")
	default:
		d.found(Failure, "ports", fmt.Sprintf(`If the settings have changed, run "systemctl restart %s". Otherwise see which program has the port with "ss -ltnp", and stop it or change the setting.`, d.unit()),
			"nothing listens at %s, and yet %s is taken, or is not this machine's", strings.Join(free, ", "), strings.Join(taken, ", "))
	}
	return false
}

// sortPorts takes pairs of a setting and its address, and names them.
func sortPorts(ports [][2]string) (taken, free []string) {
	for _, port := range ports {
		if port[1] == "" {
			continue
		}
		name := port[0] + " " + port[1]
		if isFree(port[1]) {
			free = append(free, name)
		} else {
			taken = append(taken, name)
		}
	}
	return taken, free
}

func (d *doctor) disk() {
	usage, err := vfs.Default.GetDiskUsage(d.machine.Data)
	if err != nil {
		d.found(Failure, "disk", "Check that the data folder's disk is mounted.", "%s", err)
		return
	}
	var unspent int64 // What an edge may yet write.
	if d.fleet != nil && d.machine.Role == trust.Edge && len(d.fleet.Farms) > 0 {
		for _, e := range d.fleet.Farms[0].Edges {
			if e.Name == d.machine.Name {
				unspent = e.HoldBudget - e.HoldBytes + e.OutboxBudget - e.OutboxBytes
			}
		}
	}
	text, fix := fmt.Sprintf("%s free of %s", gigabytes(usage.AvailBytes), gigabytes(usage.TotalBytes)), "Free some space, or move the data folder to a larger disk."
	if d.machine.Role == trust.HQ {
		fix += ` "windsnap retention DAYS" deletes old snapshots.`
	}
	switch free := int64(usage.AvailBytes); {
	case free < 1e9:
		d.found(Failure, "disk", fix, "%s", text)
	case free < unspent:
		d.found(Warning, "disk", "Free some space, or lower outbox_mb and hold_mb in the settings.", "%s, and the budgets allow %s more", text, gigabytes(unspent))
	case d.machine.Role == trust.HQ && usage.AvailBytes < usage.TotalBytes/10:
		d.found(Warning, "disk", fix, "%s", text)
	default:
		d.good("disk", "%s", text)
	}
}

// memory says nothing on a system without Linux's /proc.
func (d *doctor) memory() {
	file, err := os.Open("/proc/meminfo")
	if err != nil {
		return
	}
	defer file.Close()
	sizes := map[string]int64{}
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var name string
		var kib int64
		if _, err := fmt.Sscan(lines.Text(), &name, &kib); err == nil {
			sizes[name] = kib << 10
		}
	}
	free, all := sizes["MemAvailable:"], sizes["MemTotal:"]
	if free < max(all/10, 256<<20) {
		d.found(Warning, "memory", "Stop other programs on this machine, or add memory. At a farm, another edge also shares the load.", "only %s free of %s", gigabytes(free), gigabytes(all))
		return
	}
	d.good("memory", "%s free of %s", gigabytes(free), gigabytes(all))
}

func (d *doctor) gateways() {
	for _, h := range d.holders {
		if left := time.Until(h.Expires.UTC()); h.Expires != 0 && !h.Revoked && left < 90*day {
			level := Warning
			if left < 0 {
				level = Failure
			}
			d.found(level, "certificate", `Give it a new one, with "windsnap certificates add --replace".`, "that of gateway %s of farm %d ends on %s", h.Name, h.Farm, date(h.Expires.UTC()))
		}
	}
}
