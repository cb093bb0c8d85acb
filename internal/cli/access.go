package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/access"
)

func usersCommand() *cobra.Command {
	var role api.Role
	var farms []int
	add := Command("add NAME", "Add a person; the password is asked for, or read from standard input", cobra.ExactArgs(1), func(s *Session) error {
		if err := access.CheckGrant(role, farms); err != nil {
			return err
		}
		password, err := s.newPassword()
		if err != nil {
			return err
		}
		user, err := s.AddUser(s.Ctx, api.User{Name: s.Args[0], Role: role, Farms: farms, Password: password})
		return s.show(user, err, func() { s.say("Added %s as %s.", user.Name, user.Role.Of(user.Farms)) })
	})
	add.Flags().StringVar((*string)(&role), "role", string(api.Viewer), "viewer, responder, operator or admin")
	add.Flags().IntSliceVar(&farms, "farm", nil, "limit a viewer or responder to these `farms`")
	return group("users", "Manage the people who can sign in", add, usersConfirm(), usersFarms(),
		Command("list", "List them", cobra.NoArgs, func(s *Session) error {
			users, err := s.Users(s.Ctx)
			return s.show(users, err, func() {
				columns(s, users, "Nobody has been added yet.", "NAME|ROLE|ADDED", func(u *api.User) []any {
					return []any{u.Name, roleText(u.Role.Of(u.Farms), u.Unconfirmed), when(u.Created)}
				})
			})
		}),
		Command("role NAME ROLE", "Make a person a viewer, responder, operator or admin", cobra.ExactArgs(2), func(s *Session) error {
			user, err := s.ChangeUser(s.Ctx, api.User{Name: s.Args[0], Role: api.Role(s.Args[1])})
			return s.show(user, err, func() { s.say("%s is now %s.", user.Name, user.Role.Of(user.Farms)) })
		}),
		Command("password NAME", "Give a person a new password, and end their sessions", cobra.ExactArgs(1), func(s *Session) error {
			password, err := s.newPassword()
			if err != nil {
				return err
			}
			user, err := s.ChangeUser(s.Ctx, api.User{Name: s.Args[0], Password: password})
			return s.show(user, err, func() { s.say("Changed the password of %s.", user.Name) })
		}),
		Command("remove NAME", "Remove a person, and end their sessions", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RemoveUser(s.Ctx, s.Args[0]), "Removed %s.", s.Args[0])
		}))
}

func usersFarms() *cobra.Command {
	return Command("farms NAME (FARM... | all)", "Limit a viewer or responder to some farms, or lift the limit", cobra.MinimumNArgs(2), func(s *Session) error {
		req := api.User{Name: s.Args[0], Farms: []int{}}
		if text := strings.Join(s.Args[1:], " "); text != "all" {
			for word := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
				farm, err := strconv.Atoi(word)
				if err != nil {
					return fmt.Errorf("%q is not a farm's number", word)
				}
				req.Farms = append(req.Farms, farm)
			}
			if len(req.Farms) == 0 {
				return errors.New(`give the farms' numbers, or "all"`)
			}
		}
		user, err := s.ChangeUser(s.Ctx, req)
		return s.show(user, err, func() { s.say("%s is now %s.", user.Name, user.Role.Of(user.Farms)) })
	})
}

func tokensCommand() *cobra.Command {
	var req api.Token
	var expires string
	add := Command("add NAME", "Make a token, and print it this once", cobra.ExactArgs(1), func(s *Session) error {
		until, err := parseTime("expires", expires, time.Now(), 1)
		if err != nil {
			return err
		}
		req.Name, req.Expires = s.Args[0], until
		if req.Role == api.Gateway && len(req.Farms) > 0 {
			req.Farm, req.Farms = req.Farms[0], req.Farms[1:]
		}
		token, err := s.AddToken(s.Ctx, req)
		return s.show(token, err, func() {
			s.note("Made the %s token %s. Keep it safe: it is not shown again.", token.Role, token.Name)
			if token.Role == api.Gateway {
				s.noteGateway(token.Farm, token.Gateway)
			}
			s.say("%s", token.Secret)
		})
	})
	add.Flags().StringVar(&expires, "expires", "", "a `time` in UTC, or a length such as 90d (default: never)")
	add.Flags().StringVar((*string)(&req.Role), "role", string(api.Viewer), "viewer, responder, operator, admin, or gateway to send samples")
	add.Flags().IntSliceVar(&req.Farms, "farm", nil, "a gateway's farm, or the `farms` that a viewer or responder is limited to")
	add.Flags().IntSliceVar(&req.Turbines, "turbines", nil, "a gateway's `turbines`, if not the whole farm")
	add.Flags().StringVar(&req.Gateway, "gateway", "", gatewayUsage)
	acceptNames(add, "turbines")
	return group("tokens", "Manage the tokens that scripts and gateways use", add, tokensSetup(),
		Command("list", "List them", cobra.NoArgs, func(s *Session) error {
			tokens, err := s.Tokens(s.Ctx)
			return s.show(tokens, err, func() {
				columns(s, tokens, "There is no token.", "NAME|ROLE|EXPIRES|MADE|BY", func(t *api.Token) []any {
					role := t.Role.Of(t.Farms)
					if t.Gateway != "" && t.Gateway != t.Name {
						role += " " + t.Gateway
					}
					if t.Farm != 0 {
						role += fmt.Sprint(" of farm ", t.Farm)
					}
					if t.Turbines != nil {
						role += ", " + api.Turbines(s.forNames(), t.Farm, t.Turbines...)
					}
					return []any{t.Name, roleText(role, t.Unconfirmed), cmp.Or(when(t.Expires), "never"), when(t.Created), t.By}
				})
			})
		}),
		Command("revoke NAME", "End a token", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RevokeToken(s.Ctx, s.Args[0]), "Revoked %s. A farm whose link is down accepts it until the link is back.", s.Args[0])
		}))
}

func tokensSetup() *cobra.Command {
	return &cobra.Command{
		Use:   "setup DATA-FOLDER",
		Short: "Make an admin's token for the machine that owns a data folder, without the API",
		Args:  withUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := os.Stat(trust.NodeFile(args[0])); err != nil {
				return fmt.Errorf("%s is not a machine's data folder: %w", args[0], err)
			}
			token := access.NewToken()
			if err := access.WriteSetup(args[0], token); err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "This token is an admin's on this machine, in place of any earlier set-up token. It is not shown again.")
			_, err := fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
}

func auditCommand() *cobra.Command {
	var limit int
	cmd := Command("audit", "List who changed what, newest first", cobra.NoArgs, func(s *Session) error {
		entries := []api.AuditEntry{}
		for next := ""; len(entries) < limit; {
			page, err := s.Audit(s.Ctx, min(1000, limit-len(entries)), next)
			if err != nil {
				return err
			}
			if entries, next = append(entries, page.Entries...), page.Next; next == "" {
				break
			}
		}
		return s.show(entries, nil, func() {
			columns(s, entries, "Nothing has been changed here yet.", "WHEN|WHO|FROM|MACHINE|WHAT", func(e *api.AuditEntry) []any {
				return []any{when(e.At), e.Who, e.From, e.Machine, e.What}
			})
		})
	})
	cmd.Flags().IntVar(&limit, "limit", 50, "the most entries to show")
	return cmd
}

func retentionCommand() *cobra.Command {
	var yes bool
	cmd := Command("retention [DAYS | off]", "Show or set how long headquarters keeps snapshots", cobra.MaximumNArgs(1), func(s *Session) error {
		r, err := s.Retention(s.Ctx)
		if err == nil && len(s.Args) == 1 {
			r, err = s.setRetention(r.Days, s.Args[0], yes)
		}
		return s.show(r, err, func() {
			if r.Days == 0 {
				s.say("Retention is off: snapshots are kept for ever.")
			} else {
				s.say("Snapshots are deleted after %s, unless they are on hold.", api.Count(r.Days, "day"))
			}
		})
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask before shortening it")
	return cmd
}

func (s *Session) setRetention(before int, text string, yes bool) (r api.Retention, err error) {
	if text != "off" {
		length, ok := parseLength(strings.TrimSuffix(text, "d") + "d")
		if r.Days = int(length / (24 * time.Hour)); !ok || length%(24*time.Hour) != 0 {
			return r, fmt.Errorf("give a whole number of days, such as 365, or off; not %q", text)
		}
	}
	shorter := r.Days != 0 && (before == 0 || r.Days < before)
	if shorter && !yes && !s.confirm(fmt.Sprintf("Delete every snapshot older than %s that is not on hold?", api.Count(r.Days, "day"))) {
		return r, errors.New("retention is as it was: that would delete older snapshots for good, and --yes goes ahead")
	}
	return s.SetRetention(s.Ctx, r)
}
