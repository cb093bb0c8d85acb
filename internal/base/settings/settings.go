// Package settings is the settings file of one edge or headquarters machine.
package settings

// Node is what edge and headquarters machines have in common.
type Node struct {
	// Name is unique within the farm, or among headquarters' machines.
	Name string `toml:"name"`
	// Data is the folder for everything stored, credentials included.
	Data string `toml:"data"`
	// Listen is the host:port for other machines: TCP, and at headquarters UDP too.
	Listen string `toml:"listen"`
	// Peers has the address of every founding machine of the group, by name. A machine
	// that is added later lists itself and at least one other, and sets Join.
	Peers map[string]string `toml:"peers"`
	Join  bool              `toml:"join,omitempty"`
	// Web is the host:port of the API and pages.
	Web string `toml:"web"`
	// Site is the pages' address as people reach it, such as "https://windsnap.example.com",
	// for links in webhooks. Without it, links name this machine.
	Site string `toml:"site,omitempty"`
	// WebCert and WebKey are PEM files of the site's own certificate for Web. Without
	// them, the machine's certificate is used beyond loopback.
	WebCert string `toml:"web_cert,omitempty"`
	WebKey  string `toml:"web_key,omitempty"`
}

// Edge is the settings of an edge machine.
type Edge struct {
	Node
	Farm int `toml:"farm"`
	// HQ lists the Listen addresses of headquarters' machines, as the farm reaches them.
	HQ []string `toml:"hq"`
	// Standby lists those at which headquarters would be restored, if its site were lost.
	Standby []string `toml:"hq_standby,omitempty"`
	// Ingest is the host:port for gateways that speak the batch protocol.
	Ingest string `toml:"ingest"`
	// Influx and MQTT are the host:port for gateways that speak InfluxDB's line protocol
	// and MQTT. Each is off unless set.
	Influx string `toml:"influx,omitempty"`
	MQTT   string `toml:"mqtt,omitempty"`
	// LinkMbps caps the farm's use of its link. Zero takes what the link gives.
	LinkMbps float64 `toml:"link_mbps,omitempty"`
	// Links lists the farm's links, if it has more than one.
	Links []Link `toml:"links,omitempty"`
	// LinkCopies is an uplink.Copies.
	LinkCopies string `toml:"link_copies,omitempty"`
	// HoldMB and OutboxMB are disk budgets. Nil takes the default.
	HoldMB   *int64 `toml:"hold_mb,omitempty"`
	OutboxMB *int64 `toml:"outbox_mb,omitempty"`
	// Receivers are told of alerts that can't reach headquarters.
	Receivers []Receiver `toml:"receivers,omitempty"`
	// UpgradeKeys are the public keys whose packages the edge may run.
	UpgradeKeys []string `toml:"upgrade_keys,omitempty"`
	// Faults lets an admin inject faults through the API, for tests.
	Faults bool `toml:"faults,omitempty"`
}

// Receiver is a webhook of a farm's own. Its fields are those of api.Webhook.
type Receiver struct {
	URL      string   `toml:"url"`
	Format   string   `toml:"format,omitempty"`
	Severity string   `toml:"severity,omitempty"`
	From     string   `toml:"from,omitempty"`
	To       []string `toml:"to,omitempty"`
	Secret   string   `toml:"secret,omitempty"`
	Name     string   `toml:"name,omitempty"`
	Topic    string   `toml:"topic,omitempty"`
	// Headers has secrets as its values.
	Headers map[string]string `toml:"headers,omitempty"`
}

// HQ is the settings of a headquarters machine.
type HQ struct {
	Node
	// Backup is a file of Bucket settings. With it, the machine takes its turn at backing up.
	Backup string `toml:"backup,omitempty"`
}
