package enrolment

import (
	"context"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// renew needs no quorum for headquarters, so that machines whose certificates have all expired can meet again.
// That is safe with an old list of revocations, since the new certificate has the old Serial.
func (r registrar) renew(c *serve.Call, id trust.Identity) (any, error) {
	var req enrol.RenewRequest
	if err := c.ReadUpTo(8<<10, &req); err != nil {
		return nil, err
	}
	if err := r.endEarlierKeys(c.Context(), id); err != nil {
		return nil, err
	}
	id.Renewals++
	issued, err := issue(r.authority, id, req.Request, trust.Lifetime, trust.Hosts(c.TLS.PeerCertificates[0]))
	if err == nil {
		r.Log.Info("renewed a certificate", "holder", id.String(), "from", c.Address())
	}
	return issued, err
}

// endEarlierKeys notes that a key has asked for a renewal, or refuses it if a later one has.
// The key itself may ask again, since its machine may never get the answer.
func (r registrar) endEarlierKeys(ctx context.Context, id trust.Identity) error {
	holder := fmt.Sprintf("renewal/%d/%q/%d/", id.Farm, id.Name, id.Serial)
	own := fmt.Sprintf("%s%09d", holder, id.Renewals)
	asked, err := r.Backend.Scan(holder, holder+"~", 16)
	changes := []model.Record{{Key: own, Value: []byte{1}}}
	for _, other := range asked {
		if other.Key > own {
			return serve.Forbidden("this key of %s has been replaced by a later one: join the machine again, with --replace", id)
		}
		if other.Key < own {
			changes = append(changes, model.Record{Key: other.Key})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err == nil {
		err = r.Backend.Write(ctx, changes...)
	}
	if err != nil {
		if id.Role != trust.HQ { // An edge asks again. Headquarters may need its own certificates for a quorum.
			return serve.Unavailable("%s", err)
		}
		r.Log.Warn("a machine's earlier key can renew until its next renewal", "holder", id.String(), "err", err)
	}
	return nil
}
