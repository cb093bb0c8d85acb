package web

import (
	"net"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Describe gives an alert as the API shows it, for messages that leave by other ways.
func (s *Server) Describe(a *model.Alert) api.Alert { return s.alerts.AlertOf(a) }

// Site returns the address at which people reach the pages, with no final slash.
func (s *Server) Site() string {
	if s.Node.Site != "" || s.Listener == nil {
		return strings.TrimRight(s.Node.Site, "/")
	}
	host, port, _ := net.SplitHostPort(s.Listener.Addr().String())
	ip := net.ParseIP(host)
	if ip.IsUnspecified() {
		host, _, _ = net.SplitHostPort(s.Node.Peers[s.Node.Name])
	}
	if ip.IsLoopback() && s.Node.WebCert == "" {
		return "http://" + net.JoinHostPort(host, port)
	}
	return "https://" + net.JoinHostPort(host, port)
}
