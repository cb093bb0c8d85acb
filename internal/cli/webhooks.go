package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

func webhooksCommand() *cobra.Command {
	return group("webhooks", "Manage whom headquarters tells of alerts: programs, mail, chat, pagers and brokers", webhooksAdd(), webhooksEdit(),
		Command("list", "List them", cobra.NoArgs, listWebhooks),
		Command("test WEBHOOK", "Send one a test message, by its name or id", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.TestWebhook(s.Ctx, s.Args[0]), "Webhook %s accepted a test message.", s.Args[0])
		}),
		Command("remove WEBHOOK", "Stop sending to one", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RemoveWebhook(s.Ctx, s.Args[0]), "Removed webhook %s.", s.Args[0])
		}))
}

// webhookFlags are those that add and edit have in common.
type webhookFlags struct {
	api.Webhook
	rules, headers         []string
	secretFile, headerFile string
	ifUnacked, repeat      time.Duration
}

func (f *webhookFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&f.Name, "name", "", "what people call it, such as \"night duty\"")
	flags.StringVar(&f.Format, "format", "", "json, slack, teams, pagerduty or alertmanager (default json, or mail or mqtt by the address)")
	flags.StringSliceVar(&f.Events, "event", nil, "any of "+strings.Join(api.HookEvents(), ", "))
	flags.Var((*farmsOrAll)(&f.Farms), "farm", "only these `farms`, or all")
	flags.StringArrayVar(&f.rules, "rule", nil, "only this `rule`, by number or name; may be repeated")
	flags.StringVar(&f.Severity, "severity", "", "only this `level` or higher: warn, alert or critical")
	flags.StringVar(&f.From, "from", "", "the mail's sender")
	flags.StringSliceVar(&f.To, "to", nil, "the mail's `recipients`")
	flags.StringVar(&f.Topic, "topic", "", "the start of a broker's topics (default windsnap/hq)")
	flags.StringArrayVar(&f.headers, "header", nil, "send this `NAME:VALUE` with each request; may be repeated")
	flags.StringVar(&f.headerFile, "header-file", "", "a `file` with a header on each line, which keeps them out of the shell's history; - is standard input")
	flags.StringVar(&f.secretFile, "secret-file", "", "a `file` with PagerDuty's integration key, or json's secret; - is standard input")
	flags.DurationVar(&f.ifUnacked, "if-unacked", 0, "tell only of alerts that nobody has acknowledged for this `time`, such as 10m")
	flags.DurationVar(&f.repeat, "repeat", 0, "remind of unacknowledged alerts at this `interval`")
	flags.StringVar(&f.Hours, "hours", "", "tell only in these `hours`, such as 18:00-06:00")
	flags.StringVar(&f.Zone, "zone", "", "the time `zone` of the hours, such as Europe/Berlin")
}

// farmsOrAll is a flag of numbers, for which "all" stands for none.
type farmsOrAll []int

func (f *farmsOrAll) String() string { return "" }

func (f *farmsOrAll) Type() string { return "farms" }

func (f *farmsOrAll) Set(text string) error {
	if text == "" || strings.EqualFold(text, "all") {
		return nil
	}
	for word := range strings.SplitSeq(text, ",") {
		id, err := strconv.Atoi(strings.TrimSpace(word))
		if err != nil {
			return errors.New("give farms by their numbers, as in 2,5, or all")
		}
		*f = append(*f, id)
	}
	return nil
}

// resolve reads what the flags only point to.
func (f *webhookFlags) resolve(s *Session) (err error) {
	inputs := []string{f.URL, f.secretFile, f.headerFile}
	if len(slices.DeleteFunc(inputs, func(name string) bool { return name != "-" })) > 1 {
		return errors.New("only one of the address, the secret and the headers can come from standard input")
	}
	if f.URL == "-" {
		if f.URL, err = s.readText("-"); err != nil {
			return err
		}
	}
	if f.secretFile != "" {
		secret, err := s.readText(f.secretFile)
		if err != nil {
			return err
		}
		f.Secret = strings.TrimSpace(secret)
	}
	f.IfUnacked, f.Repeat = int(math.Ceil(f.ifUnacked.Seconds())), int(math.Ceil(f.repeat.Seconds()))
	for _, rule := range slices.DeleteFunc(f.rules, func(rule string) bool { return rule == "" }) {
		id, err := s.ruleID(rule)
		if err != nil {
			return err
		}
		f.Rules = append(f.Rules, id)
	}
	return f.resolveHeaders(s)
}

func (f *webhookFlags) resolveHeaders(s *Session) error {
	if f.headerFile != "" {
		text, err := s.readText(f.headerFile)
		if err != nil {
			return err
		}
		f.headers = slices.AppendSeq(f.headers, strings.Lines(text))
	}
	f.Headers = map[string]string{}
	for _, line := range slices.DeleteFunc(f.headers, func(line string) bool { return strings.TrimSpace(line) == "" }) {
		name, value, ok := strings.Cut(line, ":")
		if _, isTwice := f.Headers[name]; !ok || isTwice {
			return errors.New("give each header once, as NAME: VALUE")
		}
		f.Headers[name] = strings.TrimSpace(value)
	}
	return nil
}

func (s *Session) showWebhook(verb string, hook api.Webhook, err error) error {
	return s.show(hook, err, func() {
		s.say("%s webhook %s for %s.", verb, nameAndID(&hook), strings.Join(hook.Events, ", "))
		if hook.Topic != "" {
			s.say("The turbines' states are under %s/farms, and hold while %[1]s/status is online.", hook.Topic)
		}
		if hook.Secret != "" {
			s.say("Its deliveries are signed with this secret, which is not shown again: %s", hook.Secret)
		}
	})
}

func nameAndID(h *api.Webhook) string {
	if h.Name == "" {
		return h.ID
	}
	return fmt.Sprintf("%s (%s)", h.ID, h.Name)
}

func webhooksAdd() *cobra.Command {
	var f webhookFlags
	cmd := Command("add (URL | -)", "Send events to an address; - reads it from standard input", cobra.ExactArgs(1), func(s *Session) error {
		f.URL = s.Args[0]
		if err := f.resolve(s); err != nil {
			return err
		}
		hook, err := s.AddWebhook(s.Ctx, f.Webhook)
		return s.showWebhook("Added", hook, err)
	})
	cmd.Example = "  windsnap webhooks add https://hooks.slack.com/services/... --name \"control room\" --format slack --severity critical\n" +
		"  windsnap webhooks add smtp://mail.example.com --from windsnap@example.com --to duty@example.com --farm 3\n" +
		"  windsnap webhooks add mqtt://broker.example.com --name SCADA"
	f.addTo(cmd.Flags())
	return cmd
}

// ifGiven returns nil unless a flag is on the command line.
func ifGiven[T any](flags *pflag.FlagSet, name string, value T) *T {
	if flags.Changed(name) {
		return &value
	}
	return nil
}

func webhooksEdit() *cobra.Command {
	var f webhookFlags
	var hasNewSecret bool
	cmd := Command("edit WEBHOOK", "Change what the flags name, and keep the messages that wait", cobra.ExactArgs(1), func(s *Session) error {
		if err := f.resolve(s); err != nil {
			return err
		}
		flags := s.cmd.Flags()
		change := api.WebhookChange{
			Name: ifGiven(flags, "name", f.Name), URL: ifGiven(flags, "address", f.URL), Format: ifGiven(flags, "format", f.Format),
			Events: ifGiven(flags, "event", append([]string{}, f.Events...)), Severity: ifGiven(flags, "severity", f.Severity),
			Farms: ifGiven(flags, "farm", append([]int{}, f.Farms...)), Rules: ifGiven(flags, "rule", append([]int{}, f.Rules...)),
			IfUnacked: ifGiven(flags, "if-unacked", f.IfUnacked), Repeat: ifGiven(flags, "repeat", f.Repeat),
			Hours: ifGiven(flags, "hours", f.Hours), Zone: ifGiven(flags, "zone", f.Zone),
			From: ifGiven(flags, "from", f.From), To: ifGiven(flags, "to", append([]string{}, f.To...)), Topic: ifGiven(flags, "topic", f.Topic),
			Secret: ifGiven(flags, "secret-file", f.Secret), Headers: f.Headers,
		}
		if hasNewSecret {
			change.Secret = new("")
		}
		if string(must.Get(json.Marshal(change))) == "{}" {
			return errors.New("say what to change: \"windsnap webhooks edit --help\" lists the flags")
		}
		hook, err := s.ChangeWebhook(s.Ctx, s.Args[0], change)
		return s.showWebhook("Changed", hook, err)
	})
	cmd.Example = "  windsnap webhooks edit \"night duty\" --to ann@example.com,bo@example.com --if-unacked 5m\n" +
		"  windsnap webhooks edit orders --address https://orders.example.com/v2 --header-file key.txt\n" +
		"  windsnap webhooks edit orders --farm all --rule \"\" --header X-Old:    # An empty value removes"
	f.addTo(cmd.Flags())
	cmd.Flags().StringVar(&f.URL, "address", "", "its new `URL`; - reads that from standard input")
	cmd.Flags().BoolVar(&hasNewSecret, "new-secret", false, "sign with a new secret from now on, and print that")
	cmd.MarkFlagsMutuallyExclusive("new-secret", "secret-file")
	return cmd
}

func listWebhooks(s *Session) error {
	hooks, err := s.Webhooks(s.Ctx)
	return s.show(hooks, err, func() {
		columns(s, hooks, "There is no webhook.", "WEBHOOK|NAME|ADDRESS|FORMAT|EVENTS|ONLY", func(h *api.Webhook) []any {
			format := h.Format
			if len(h.To) > 0 {
				format += " to " + strings.Join(h.To, ", ")
			}
			if h.Topic != "" {
				format += " under " + h.Topic
			}
			if h.HeaderNames != nil {
				format += " with " + strings.Join(h.HeaderNames, ", ")
			}
			return []any{h.ID, h.Name, h.URL, format, strings.Join(h.Events, ", "), filterWords(h)}
		})
		for _, h := range hooks {
			for _, f := range h.Failing {
				s.say("\n%s is not delivering, since %s: %s", strings.Join(append([]string{nameAndID(&h)}, f.To...), " to "), when(f.Since), f.Reason)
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
