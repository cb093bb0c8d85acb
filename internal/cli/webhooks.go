package cli

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func webhooksCommand() *cobra.Command {
	return group("webhooks", "Manage whom headquarters tells of alerts: programs, mail, chat and pagers", webhooksAdd(),
		Command("list", "List them", cobra.NoArgs, listWebhooks),
		Command("test WEBHOOK", "Send one a test message", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.TestWebhook(s.Ctx, s.Args[0]), "Webhook %s accepted a test message.", s.Args[0])
		}),
		Command("remove WEBHOOK", "Stop sending to one", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RemoveWebhook(s.Ctx, s.Args[0]), "Removed webhook %s.", s.Args[0])
		}))
}

func webhooksAdd() *cobra.Command {
	var req api.Webhook
	var rules []string
	var secretFile string
	var ifUnacked, repeat time.Duration
	cmd := Command("add (URL | -)", "Send events to an address; - reads it from standard input", cobra.ExactArgs(1), func(s *Session) (err error) {
		req.URL = s.Args[0]
		if req.URL == "-" {
			if req.URL, err = s.readText("-"); err != nil {
				return err
			}
		}
		if secretFile != "" {
			secret, err := s.readText(secretFile)
			if err != nil {
				return err
			}
			req.Secret = strings.TrimSpace(secret)
		}
		req.IfUnacked, req.Repeat = int(math.Ceil(ifUnacked.Seconds())), int(math.Ceil(repeat.Seconds()))
		for _, rule := range rules {
			id, err := s.ruleID(rule)
			if err != nil {
				return err
			}
			req.Rules = append(req.Rules, id)
		}
		hook, err := s.AddWebhook(s.Ctx, req)
		return s.show(hook, err, func() {
			s.say("Added webhook %s for %s.", hook.ID, strings.Join(hook.Events, ", "))
			if hook.Secret != "" {
				s.say("Its deliveries are signed with this secret, which is not shown again: %s", hook.Secret)
			}
		})
	})
	cmd.Example = "  windsnap webhooks add https://hooks.slack.com/services/... --format slack --severity critical\n" +
		"  windsnap webhooks add smtp://mail.example.com --from windsnap@example.com --to duty@example.com --farm 3"
	flags := cmd.Flags()
	flags.StringVar(&req.Format, "format", "", "json, slack, teams, pagerduty or alertmanager (default json, or mail for an smtp:// address)")
	flags.StringSliceVar(&req.Events, "event", nil, "any of "+strings.Join(api.HookEvents(), ", "))
	flags.IntSliceVar(&req.Farms, "farm", nil, "only these `farms`")
	flags.StringArrayVar(&rules, "rule", nil, "only this `rule`, by number or name; may be repeated")
	flags.StringVar(&req.Severity, "severity", "", "only this `level` or higher: warn, alert or critical")
	flags.StringVar(&req.From, "from", "", "the mail's sender")
	flags.StringSliceVar(&req.To, "to", nil, "the mail's `recipients`")
	flags.StringVar(&secretFile, "secret-file", "", "a `file` with PagerDuty's integration key, or json's secret; - is standard input")
	flags.DurationVar(&ifUnacked, "if-unacked", 0, "tell only of alerts that nobody has acknowledged for this `time`, such as 10m")
	flags.DurationVar(&repeat, "repeat", 0, "remind of unacknowledged alerts at this `interval`")
	flags.StringVar(&req.Hours, "hours", "", "tell only in these `hours`, such as 18:00-06:00")
	flags.StringVar(&req.Zone, "zone", "", "the time `zone` of the hours, such as Europe/Berlin")
	return cmd
}

func listWebhooks(s *Session) error {
	hooks, err := s.Webhooks(s.Ctx)
	return s.show(hooks, err, func() {
		columns(s, hooks, "There is no webhook.", "WEBHOOK|ADDRESS|FORMAT|EVENTS|ONLY", func(h *api.Webhook) []any {
			format := h.Format
			if len(h.To) > 0 {
				format += " to " + strings.Join(h.To, ", ")
			}
			return []any{h.ID, h.URL, format, strings.Join(h.Events, ", "), filterWords(h)}
		})
		for _, h := range hooks {
			for _, f := range h.Failing {
				s.say("\n%s is not delivering, since %s: %s", strings.Join(append([]string{h.ID}, f.To...), " to "), when(f.Since), f.Reason)
			}
		}
	})
}

func filterWords(f *api.Webhook) string {
	var words []string
	if len(f.Farms) > 0 {
		words = append(words, api.Numbered("farm", f.Farms))
	}
	if len(f.Rules) > 0 {
		words = append(words, api.Numbered("rule", f.Rules))
	}
	if f.Severity != "" {
		words = append(words, fmt.Sprintf("%s or higher", f.Severity))
	}
	if f.IfUnacked > 0 {
		words = append(words, fmt.Sprint("unacknowledged for ", time.Duration(f.IfUnacked)*time.Second))
	}
	if f.Repeat > 0 {
		words = append(words, fmt.Sprint("again every ", time.Duration(f.Repeat)*time.Second))
	}
	if f.Hours != "" {
		words = append(words, f.Hours+" "+f.Zone)
	}
	return strings.Join(words, "; ")
}
