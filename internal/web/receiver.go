package web

import (
	"errors"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Receiver checks one of an edge's settings as the API would a new webhook. A broker with no topic is left for the edge to give its farm's.
func Receiver(r settings.Receiver) (model.Webhook, error) {
	if format := strings.ToLower(r.Format); format == api.FormatPagerDuty || format == api.FormatAlertmanager {
		return model.Webhook{}, errors.New("only headquarters keeps a pager's incidents: choose from json, slack, teams, mail and mqtt")
	}
	return checkedWebhook(&api.Webhook{
		Name: r.Name, URL: r.URL, Format: r.Format, From: r.From, To: r.To, Topic: r.Topic, Headers: r.Headers, Secret: r.Secret,
		HookFilter: api.HookFilter{Severity: r.Severity},
	}, "")
}
