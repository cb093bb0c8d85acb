package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func webhooksCommand() *cobra.Command {
	return group("webhooks", "Manage whom headquarters tells of alerts: programs, mail, Slack and Teams", webhooksAdd(),
		Command("list", "List them", cobra.NoArgs, listWebhooks),
		Command("remove WEBHOOK", "Stop sending to one", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RemoveWebhook(s.Ctx, s.Args[0]), "Removed webhook %s.", s.Args[0])
		}))
}

func webhooksAdd() *cobra.Command {
	var req api.Webhook
	var rules []string
	cmd := Command("add (URL | -)", "Send events to an address; - reads it from standard input", cobra.ExactArgs(1), func(s *Session) (err error) {
		req.URL = s.Args[0]
		if req.URL == "-" {
			if req.URL, err = s.readText("-"); err != nil {
				return err
			}
		}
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
	flags.StringVar(&req.Format, "format", "", "json, slack or teams (default json, or mail for an smtp:// address)")
	flags.StringSliceVar(&req.Events, "event", nil, "any of "+strings.Join(api.HookEvents(), ", "))
	flags.IntSliceVar(&req.Farms, "farm", nil, "only these `farms`")
	flags.StringArrayVar(&rules, "rule", nil, "only this `rule`, by number or name; may be repeated")
	flags.StringVar(&req.Severity, "severity", "", "only this `level` or higher: warn, alert or critical")
	flags.StringVar(&req.From, "from", "", "the mail's sender")
	flags.StringSliceVar(&req.To, "to", nil, "the mail's `recipients`")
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
			return []any{h.ID, h.URL, format, strings.Join(h.Events, ", "), filterWords(h.HookFilter)}
		})
		for _, h := range hooks {
			for _, f := range h.Failing {
				s.say("\n%s is not delivering, since %s: %s", strings.Join(append([]string{h.ID}, f.To...), " to "), when(f.Since), f.Reason)
			}
		}
	})
}

func filterWords(f api.HookFilter) string {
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
	return strings.Join(words, "; ")
}
