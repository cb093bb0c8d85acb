package web

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const longestWait, shortestRepeat = 7 * 24 * 3600, 60 // In seconds.

func pagingOf(w *model.Webhook) api.Paging {
	return api.Paging{IfUnacked: int(w.IfUnacked / sample.Second), Repeat: int(w.Repeat / sample.Second), Hours: w.Hours.String(), Zone: w.Hours.Zone}
}

func setPaging(w *model.Webhook, req api.Paging) (err error) {
	switch {
	case req.IfUnacked < 0 || req.IfUnacked > longestWait:
		return serve.BadRequest("the wait for an acknowledgement is at most a week")
	case req.Repeat != 0 && w.IsPager():
		return serve.BadRequest("%s repeats by its own settings, so give no repeat here", w.Format)
	case req.Repeat != 0 && req.Repeat < shortestRepeat || req.Repeat > longestWait:
		return serve.BadRequest("reminders are from a minute to a week apart")
	}
	w.IfUnacked, w.Repeat = sample.Time(req.IfUnacked)*sample.Second, sample.Time(req.Repeat)*sample.Second
	if w.Hours, err = model.ParseHours(req.Hours, req.Zone); err != nil {
		return serve.BadRequest("%s", err)
	}
	return nil
}

// setPagedEvents takes the events that open an incident. Those that follow go without saying.
func setPagedEvents(w *model.Webhook, events []string) error {
	w.Events = []string{api.HookAlertRaised, api.HookLinkLost}
	if len(events) > 0 {
		w.Events = slices.DeleteFunc(w.Events, func(event string) bool { return !slices.Contains(events, event) })
	}
	for _, event := range events {
		if !slices.Contains(w.Hears(), event) {
			return serve.BadRequest("a webhook that pages can't take %s: give it the event %s, %s or both, and it is then told how those end", event, api.HookAlertRaised, api.HookLinkLost)
		}
	}
	return nil
}
