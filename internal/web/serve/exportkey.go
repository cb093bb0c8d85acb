package serve

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// ExportKey returns what signs an export. It is nil at a farm, and at a headquarters machine that has been given no key.
func (s *Core) ExportKey() (*trust.ExportKey, error) {
	if s.HQ == nil {
		return nil, nil
	}
	return trust.LoadExportKey(s.Node.Data, s.Node.Name)
}

// FleetCertificate answers with what signed exports are checked against.
func (s *Core) FleetCertificate(*Call) (any, error) {
	creds, err := trust.Load(s.Node.Data)
	if err != nil {
		return nil, err
	}
	return api.FleetCertificate{PEM: trust.PublicCertificate(creds.Authority()), SHA256: trust.Fingerprint(creds.Authority())}, nil
}
