package web

import (
	"crypto/rand"
	"net/url"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/access"
)

const maxWebhooks = 32

func (s *Server) editPolicy(c *call, change func(*Policy) error) error {
	return s.retry(c, func() error {
		p := s.hq.Policy()
		p.Version, p.Webhooks = p.Version+1, slices.Clone(p.Webhooks)
		if err := change(&p); err != nil {
			return err
		}
		return s.hq.SetPolicy(c.Context(), p)
	})
}

// webhookOf leaves out all of the address that could be a secret.
func webhookOf(w Webhook) api.Webhook {
	out := api.Webhook{ID: w.ID, Events: w.Events}
	if u, err := url.Parse(w.URL); err == nil {
		out.URL = u.Scheme + "://" + u.Host + "/…"
	}
	return out
}

func (s *Server) listWebhooks(*call) (any, error) {
	hooks := []api.Webhook{}
	for _, w := range s.hq.Policy().Webhooks {
		hooks = append(hooks, webhookOf(w))
	}
	return hooks, nil
}

func (s *Server) addWebhook(c *call) (any, error) {
	var req api.Webhook
	if err := c.readUpTo(4<<10, &req); err != nil {
		return nil, err
	}
	hook := Webhook{ID: newID("w"), URL: strings.TrimSpace(req.URL), Secret: req.Secret, Events: req.Events}
	if u, err := url.Parse(hook.URL); err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" {
		return nil, badRequest("a webhook's address starts with https:// or http:// and a host")
	}
	known := []string{api.HookAlertRaised, api.HookSnapshotSaved}
	for _, event := range hook.Events {
		if !slices.Contains(known, event) {
			return nil, badRequest("%q is not an event: choose from %s", event, strings.Join(known, ", "))
		}
	}
	if len(hook.Events) == 0 {
		hook.Events = known
	}
	if hook.Secret == "" {
		hook.Secret = access.NewToken()
	}
	err := s.editPolicy(c, func(p *Policy) error {
		if p.Webhooks = append(p.Webhooks, hook); len(p.Webhooks) > maxWebhooks {
			return conflict("there are already %d webhooks: remove one first", maxWebhooks)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	out := webhookOf(hook)
	s.audit(c, "added webhook %s to %s", out.ID, out.URL)
	out.Secret = hook.Secret
	return out, nil
}

func (s *Server) removeWebhook(c *call) (any, error) {
	id := c.PathValue("id")
	err := s.editPolicy(c, func(p *Policy) error {
		i := slices.IndexFunc(p.Webhooks, func(w Webhook) bool { return w.ID == id })
		if i < 0 {
			return notFound("there is no webhook %q", id)
		}
		p.Webhooks = slices.Delete(p.Webhooks, i, i+1)
		return nil
	})
	if err == nil {
		s.audit(c, "removed webhook %s", id)
	}
	return nil, err
}

func (s *Server) showRetention(*call) (any, error) {
	return api.Retention{Days: s.hq.Policy().RetentionDays}, nil
}

func (s *Server) setRetention(c *call) (any, error) {
	req := api.Retention{Days: -1}
	if err := c.read(&req); err != nil {
		return nil, err
	}
	if req.Days < 0 || req.Days > 36500 {
		return nil, badRequest("days must be from 1 to 36500, or 0 to keep snapshots for ever")
	}
	if err := s.editPolicy(c, func(p *Policy) error { p.RetentionDays = req.Days; return nil }); err != nil {
		return nil, err
	}
	if req.Days == 0 {
		s.audit(c, "turned retention off")
	} else {
		s.audit(c, "set retention to %d days", req.Days)
	}
	return req, nil
}

// newID returns a short random id that is easy to type.
func newID(prefix string) string { return prefix + strings.ToLower(rand.Text()[:9]) }
