package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func roleText(role string, unconfirmed bool) string {
	if unconfirmed {
		return role + " (unconfirmed)"
	}
	return role
}

func usersConfirm() *cobra.Command {
	var yes bool
	cmd := Command("confirm", "Make the people and tokens that a restore has brought back work again", cobra.NoArgs, func(s *Session) error {
		names, err := s.unconfirmed()
		if err != nil || names == nil {
			return s.show(api.Done{}, err, func() { s.say("No person or token waits for that.") })
		}
		s.noteUnlinked(0, "The revocations that only it knows of take effect when it connects")
		list := strings.Join(names, ", ")
		if !yes && !s.confirm(fmt.Sprintf("These may have been revoked, or given new passwords, since the backup: %s. Make them all work again?", list)) {
			return fmt.Errorf("nothing has changed: of %s, remove those that were revoked since the backup, and then add --yes", list)
		}
		done, err := s.ConfirmAccounts(s.Ctx)
		return s.show(done, err, func() { s.say("Confirmed %s.", list) })
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	return cmd
}

func (s *Session) unconfirmed() (names []string, err error) {
	users, err := s.Users(s.Ctx)
	if err != nil {
		return nil, err
	}
	for _, user := range users {
		if user.Unconfirmed {
			names = append(names, user.Name)
		}
	}
	provider, err := s.Provider(s.Ctx)
	if err != nil {
		return nil, err
	}
	for _, grant := range provider.Grants {
		if provider.Unconfirmed {
			names = append(names, fmt.Sprintf("the company's group %q as %s", grant.Group, grant.Role.Of(grant.Farms)))
		}
	}
	tokens, err := s.Tokens(s.Ctx)
	for _, token := range tokens {
		if token.Unconfirmed {
			names = append(names, token.Name)
		}
	}
	return names, err
}
