package web

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
)

// siteCertificate serves the site's own certificate, whose files others renew.
type siteCertificate struct {
	certFile, keyFile string
	log               *slog.Logger

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
	fault   string // The last that was logged.
}

func loadSiteCertificate(certFile, keyFile string, log *slog.Logger) (*siteCertificate, error) {
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load web_cert and web_key: %w", err)
	}
	return &siteCertificate{certFile: certFile, keyFile: keyFile, log: log, current: &cert, read: time.Now()}, nil
}

// get reads the files again, at most once a second. While they are no pair, as halfway through a renewal, the last one serves.
func (s *siteCertificate) get() *tls.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) < time.Second {
		return s.current
	}
	s.read = time.Now()
	if cert, err := tls.LoadX509KeyPair(s.certFile, s.keyFile); err == nil {
		s.current, s.fault = &cert, ""
	} else if err.Error() != s.fault {
		s.fault = err.Error()
		s.log.Warn("web_cert and web_key can't be read again, so the last ones are served", "err", err)
	}
	return s.current
}

// noteSiteCertificate gives this machine a problem in the last fifth of that certificate's life, and for two weeks at most.
func (s *Server) noteSiteCertificate(fleet *api.Fleet) {
	if s.siteCert == nil {
		return
	}
	leaf := s.siteCert.get().Leaf
	if time.Until(leaf.NotAfter) > min(leaf.NotAfter.Sub(leaf.NotBefore)/5, 14*24*time.Hour) {
		return
	}
	group := fleet.HQ
	if s.HQ == nil && len(fleet.Farms) > 0 {
		group = fleet.Farms[0].Edges
	}
	for i := range group {
		if m := &group[i]; m.Name == s.Node.Name {
			m.Problems = append(slices.Clip(m.Problems), "browsers accept the certificate in web_cert only until "+leaf.NotAfter.UTC().Format("2006-01-02 15:04 UTC"))
		}
	}
}
