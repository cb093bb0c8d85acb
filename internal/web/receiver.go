package web

import (
	"cmp"
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Receiver checks one of an edge's settings as the API would a new webhook.
func Receiver(r settings.Receiver) (hook model.Webhook, err error) {
	if err := setAddress(&hook, &api.Webhook{URL: r.URL, Format: r.Format, From: r.From, To: r.To}); err != nil {
		return hook, err
	}
	if hook.IsPager() {
		return hook, errors.New("only headquarters keeps a pager's incidents: choose from json, slack, teams and mail")
	}
	err = cmp.Or(setFilter(&hook, api.HookFilter{Severity: r.Severity}, nil), setSecret(&hook, r.Secret))
	return hook, err
}
