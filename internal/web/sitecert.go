package web

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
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
