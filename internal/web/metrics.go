package web

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/windsnap/windsnap/internal/base/version"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// metrics serves Prometheus's format. Headquarters reports every farm, since nothing may connect into one.
func (s *Server) metrics() http.Handler {
	return promhttp.HandlerFor(s.registry(), promhttp.HandlerOpts{
		MaxRequestsInFlight: 8, ErrorHandling: promhttp.ContinueOnError, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	})
}

func (s *Server) registry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), scrape{s})
	return registry
}

type scrape struct{ *Server }

// Describe describes nothing, as the farms and machines are not known beforehand.
func (scrape) Describe(chan<- *prometheus.Desc) {}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (s scrape) Collect(out chan<- prometheus.Metric) {
	m := model.Meter(out)
	m.Gauge("build_info", "The release that this machine runs.", 1, "version", version.String())
	m.Gauge("ready", "Whether this machine can do its work.", truth(s.Backend.Ready() == nil))
	if s.Creds != nil {
		m.Gauge("certificate_expiry_timestamp_seconds", "When this machine's certificate ends.", float64(s.Creds.Certificate().Leaf.NotAfter.Unix()))
	}
	const ofWeb = "When the certificate for the pages and the API ends: that in web_cert, or else the machine's."
	if s.siteCert != nil {
		m.Gauge("web_certificate_expiry_timestamp_seconds", ofWeb, float64(s.siteCert.get().Leaf.NotAfter.Unix()))
	} else if s.Creds != nil {
		m.Gauge("web_certificate_expiry_timestamp_seconds", ofWeb, float64(s.Creds.Certificate().Leaf.NotAfter.Unix()))
	}
	if usage, err := s.FS.GetDiskUsage(s.Node.Data); err == nil {
		m.Gauge("disk_free_bytes", "Free space on the data folder's disk.", float64(usage.AvailBytes))
		m.Gauge("disk_size_bytes", "The size of the data folder's disk.", float64(usage.TotalBytes))
	}
	if metered, ok := s.Backend.(model.Metered); ok {
		metered.Measure(m)
	}
	if s.Visible == nil {
		s.Backend.Feed().Measure(m)
		s.measureGateways(m)
	}

	ctx, cancel := context.WithTimeout(s.Life, 3*time.Second)
	defer cancel()
	fleet, err := s.Backend.Fleet(ctx)
	if err != nil {
		return // It is not ready, and has said so.
	}
	if s.HQ != nil {
		measureWebhooks(m, s.HQ.Policy().Webhooks, fleet.Undelivered)
	}
	m.Gauge("backup_timestamp_seconds", "The time of the last scheduled backup, or 0.", fleet.BackedUp.Seconds())
	for i := range fleet.HQ {
		measureMachine(m, "hq", &fleet.HQ[i])
	}
	if config, err := s.Config(); err == nil {
		for _, farm := range s.Farms(config.Catalog) {
			if known := fleet.Farm(farm.ID); known.LastContact == 0 && known.Health.Edges == nil {
				fleet.Farms = append(fleet.Farms, known) // One that was never heard from is down.
			}
		}
	}
	for i := range fleet.Farms {
		s.measureFarm(m, &fleet.Farms[i])
	}
}

func (s scrape) measureGateways(m model.Meter) {
	all, _ := s.enrolment.Certificates() // Every other request reports an unreadable state.
	soonest := map[int]sample.Time{}
	for _, c := range all {
		if ends := sample.Time(c.Expires); ends != 0 && !c.Revoked && (soonest[c.Farm] == 0 || ends < soonest[c.Farm]) {
			soonest[c.Farm] = ends
		}
	}
	for farm, ends := range soonest {
		m.Gauge("gateway_certificate_expiry_timestamp_seconds", "When the first of a farm's gateway certificates ends.", ends.Seconds(), "farm", strconv.Itoa(farm))
	}
}

func measureMachine(m model.Meter, farm string, e *records.EdgeHealth) {
	labels := []string{"farm", farm, "machine", e.Name}
	m.Gauge("machine_live", "Whether a machine is working.", truth(e.State == "live"), labels...)
	m.Gauge("machine_leader", "Whether a machine leads its group.", truth(e.Leader), labels...)
	m.Gauge("machine_problems", `How many problems "windsnap fleet" lists for a machine.`, float64(len(e.Problems)), labels...)
}

func (s scrape) measureFarm(m model.Meter, f *model.Farm) {
	farm, h := strconv.Itoa(f.ID), &f.Health
	gauge := func(name, help string, value float64) { m.Gauge(name, help, value, "farm", farm) }
	gauge("link_up", "Whether a farm is connected to headquarters.", truth(f.LinkUp))
	gauge("link_last_contact_timestamp_seconds", "When a message last crossed the link.", f.LastContact.Seconds())
	gauge("link_rate_bytes_per_second", "The link's measured rate.", h.LinkBits/8)
	for _, l := range h.Links {
		labels := []string{"farm", farm, "link", l.Name}
		m.Gauge("path_up", "Whether one of a farm's links works both ways.", truth(f.LinkUp && l.Up), labels...)
		m.Gauge("path_rate_bytes_per_second", "The measured rate of one of a farm's links.", l.Bits/8, labels...)
		m.Gauge("path_round_trip_seconds", "The round trip of one of a farm's links.", l.RoundTrip.Seconds(), labels...)
	}
	gauge("backlog_bytes", "An estimate of what a farm has left to send.", float64(h.BacklogBytes))
	gauge("backlog_oldest_timestamp_seconds", "The start of the oldest data left to send, or 0.", h.Oldest.Seconds())
	gauge("open_cuts", "Snapshots that a farm has not finished sending.", float64(h.OpenCuts))
	gauge("config_version", "The version of rules, catalogue and access that a farm runs.", float64(f.Config))
	var blind int
	for _, rule := range f.Rules {
		for _, turbines := range rule.Blind {
			blind += len(turbines)
		}
	}
	gauge("ingest_lag_seconds", "How far a farm is behind what its gateways are sending, or 0 if under 5 s.", h.UnreadFor.Seconds())
	if behind := behindOf(h); behind != nil && behind.CaughtUpAt != 0 {
		gauge("caught_up_timestamp_seconds", "When a farm that is behind, and gaining, will have caught up.", h.CaughtUpAt.Seconds())
	}
	if room := headroomOf(h); room != nil {
		gauge("farm_spare_ratio", "The part of a farm's processors that it has left, or 0 while it is behind.", room.Spare)
		gauge("can_lose_edge", "Whether a farm would keep its quorum and its pace with one edge fewer.", truth(room.CanLoseEdge))
	}
	gauge("unwatched_rule_turbines", "Pairs of a rule and a turbine that it is not watching now.", float64(blind))
	if s.HQ != nil {
		m.Counter("link_received_bytes_total", "Payload that this machine has had from a farm.", float64(f.ReceivedBytes), "farm", farm)
	}
	for i := range h.Edges {
		e := &h.Edges[i]
		if measureMachine(m, farm, e); e.State == "down" {
			continue
		}
		gauge := func(name, help string, value float64) { m.Gauge(name, help, value, "farm", farm, "machine", e.Name) }
		gauge("clock_offset_seconds", "An edge's clock, minus that of the edge that reports it.", e.Clock.Seconds())
		gauge("horizon_lag_seconds", "How far the slowest rule is behind.", e.HorizonLag.Seconds())
		if spare := spareOf(e); spare != nil {
			gauge("spare_ratio", "The part of an edge's processors that it has not used in the last minute.", *spare)
		}
		gauge("history_bytes", "Samples in an edge's memory.", float64(e.MemoryBytes))
		gauge("hold_bytes", "Samples in an edge's log, which normally fills its budget.", float64(e.HoldBytes))
		gauge("hold_budget_bytes", "The sample log's budget.", float64(e.HoldBudget))
		gauge("outbox_bytes", "Samples kept beyond the log's budget, for unsent snapshots and rules that are behind.", float64(e.OutboxBytes))
		gauge("outbox_budget_bytes", "The outbox's budget.", float64(e.OutboxBudget))
		gauge("sensors_seen", "Sensors that are sending.", float64(e.SensorsSeen))
		gauge("sensors_expected", "Sensors that the catalogue expects.", float64(e.SensorsDue))
	}
}
