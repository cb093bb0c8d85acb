package web

import (
	"encoding/json"
	"net/http"

	"github.com/windsnap/windsnap/internal/web/serve"
)

// Refuse stands in for a machine that can't start. Until Close, it answers every request with the reason.
// It needs no Backend, and so can't tell who asks: the reason must be fit for anybody.
func Refuse(o Options, why string) (*Server, error) {
	s := &Server{Core: serve.New(o)}
	s.handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer := serve.Unavailable("%s can't start: %s", o.Node.Name, why)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(answer.Status)
		_ = json.NewEncoder(w).Encode(answer) // The caller has gone, if it fails.
	})
	if err := s.listen(); err != nil {
		s.Stop()
		return nil, err
	}
	return s, nil
}
