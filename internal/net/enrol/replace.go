package enrol

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// lookLimit is for a handshake within one farm.
const lookLimit = 5 * time.Second

// lookFor fails if the edge that a request would replace still answers at an address.
func lookFor(ctx context.Context, request *JoinRequest, address string) error {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	var found trust.Identity
	dialer := tls.Dialer{Config: &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // Nothing is sent, and the name can only bring a refusal.
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			found, err = trust.IdentityOf(state.PeerCertificates[0])
			return err
		},
	}}
	if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
		_ = conn.Close() // Nothing was sent.
	}
	if found.Role != trust.Edge || found.Farm != request.Farm || found.Name != request.Name {
		return nil
	}
	message := fmt.Sprintf("%s is still running at %s, and may have the only copy of some samples: its farm can't tell headquarters now. "+
		"Bring back the farm's other edges and its link first; --lose-data goes ahead", request.Name, address)
	return &api.Error{Status: http.StatusConflict, Message: message}
}
