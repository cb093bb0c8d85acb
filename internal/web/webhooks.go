package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxWebhooks    = 32
	largestWebhook = 64 << 10
	hqTopic        = "windsnap/hq"
	testLimit      = 15 * time.Second
)

// webhookOf leaves out all of the address that could be a secret.
func webhookOf(w model.Webhook) api.Webhook {
	out := api.Webhook{ID: w.ID, Format: cmp.Or(w.Format, api.FormatJSON), Events: w.Hears(), From: w.From, To: w.To, Paging: pagingOf(&w)}
	out.Name, out.Version, out.Topic, out.HeaderNames = w.Name, w.Edits+1, w.Topic, slices.Sorted(maps.Keys(w.Headers))
	out.Farms, out.Rules = w.Farms, w.Rules
	if w.Severity != 0 {
		out.Severity = w.Severity.String()
	}
	if u, err := url.Parse(w.URL); err == nil {
		out.URL = u.Scheme + "://" + u.Host + hiddenPath
	}
	return out
}

func (s *Server) listWebhooks(c *serve.Call) (any, error) {
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	hooks := []api.Webhook{}
	for _, w := range s.HQ.Policy().Webhooks {
		hook := webhookOf(w)
		for _, u := range fleet.Undelivered {
			if u.Webhook == w.ID {
				hook.Failing = append(hook.Failing, api.HookFailure{To: u.To, Since: api.Time(u.Since), Reason: u.Reason})
			}
		}
		hooks = append(hooks, hook)
	}
	return hooks, nil
}

func measureWebhooks(m model.Meter, hooks []model.Webhook, undelivered []model.Undelivered) {
	for _, w := range hooks {
		var longest sample.Time
		for _, u := range undelivered {
			if u.Webhook == w.ID {
				longest = max(longest, sample.Now()-u.Since)
			}
		}
		m.Gauge("webhook_failing_seconds", "How long a webhook's messages have not been delivered.", longest.Seconds(), "webhook", w.ID)
	}
}

func (s *Server) addWebhook(c *serve.Call) (any, error) {
	var req api.Webhook
	if err := c.ReadUpTo(largestWebhook, &req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	hook, err := checkedWebhook(&req, hqTopic)
	if err = cmp.Or(err, checkFilter(&hook, &model.Webhook{}, config)); err != nil {
		return nil, err
	}
	hook.ID, hook.GuardsMail = serve.NewID("w"), hook.Format == api.FormatMail
	err = s.EditPolicy(c, func(p *model.Policy) error {
		if len(p.Webhooks) >= maxWebhooks {
			return serve.Conflict("there are already %d webhooks: remove one first", maxWebhooks)
		}
		p.Webhooks = append(p.Webhooks, hook)
		return checkDistinct(&hook, p)
	})
	if err != nil {
		return nil, err
	}
	out := webhookOf(hook)
	s.Audit(c, "added webhook %s to %s", auditName(&hook), out.URL)
	if hook.Format == api.FormatJSON {
		out.Secret = hook.Secret
	}
	return out, nil
}

func auditName(w *model.Webhook) string {
	if w.Name == "" {
		return w.ID
	}
	return fmt.Sprintf("%s (%q)", w.ID, w.Name)
}

// checkDistinct refuses what would be taken for another of the policy's webhooks.
func checkDistinct(hook *model.Webhook, p *model.Policy) error {
	for i := range p.Webhooks {
		switch other := &p.Webhooks[i]; {
		case other.ID == hook.ID:
		case hook.Name != "" && (strings.EqualFold(hook.Name, other.Name) || hook.Name == other.ID):
			return serve.Conflict("there is already a webhook named %q", hook.Name)
		case hook.Topic != "" && notify.BrokerPlace(hook) == notify.BrokerPlace(other):
			return serve.Conflict("the webhook %s has the same broker and topic: give this one another topic", other.Label())
		}
	}
	return nil
}

// findWebhook takes an id or a name.
func findWebhook(p *model.Policy, which string) (int, error) {
	if i := slices.IndexFunc(p.Webhooks, func(w model.Webhook) bool { return w.ID == which || w.Name != "" && strings.EqualFold(w.Name, which) }); i >= 0 {
		return i, nil
	}
	return 0, serve.NotFound("there is no webhook %q", which)
}

func (s *Server) testWebhook(c *serve.Call) (any, error) {
	policy := s.HQ.Policy()
	i, err := findWebhook(&policy, c.PathValue("id"))
	if err != nil {
		return nil, err
	}
	hook := policy.Webhooks[i]
	s.Audit(c, "tested webhook %s", auditName(&hook))
	ctx, cancel := context.WithTimeout(c.Context(), testLimit)
	defer cancel()
	if err := s.HQ.TestWebhook(ctx, hook); err != nil {
		return nil, fmt.Errorf("%w: the test message was not accepted: %.500s", model.ErrRefused, err.Error())
	}
	return nil, nil
}

func (s *Server) removeWebhook(c *serve.Call) (any, error) {
	var name string
	err := s.EditPolicy(c, func(p *model.Policy) error {
		i, err := findWebhook(p, c.PathValue("id"))
		if err != nil {
			return err
		}
		name = auditName(&p.Webhooks[i])
		p.Webhooks = slices.Delete(p.Webhooks, i, i+1)
		return nil
	})
	if err == nil {
		s.Audit(c, "removed webhook %s", name)
	}
	return nil, err
}
