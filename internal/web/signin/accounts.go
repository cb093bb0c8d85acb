package signin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// EditAccess changes the access state, unless that would leave no admin.
func (s *Server) EditAccess(c *serve.Call, change func(*access.State) error) error {
	return s.Edit(c, func(config *records.Config, e *model.Edit) error {
		state, err := access.Decode(config.Access)
		if err != nil {
			return err
		}
		if err := change(state); err != nil {
			return err
		}
		if setup, err := state.Setup(s.FS, s.Node.Data); err != nil {
			return err
		} else if setup == nil && !state.HasAdmin() {
			return serve.Conflict("that would leave no admin: make another first")
		}
		e.Access = state.Encode()
		return nil
	})
}

func (s *Server) addAccount(c *serve.Call, account *access.Account) (err error) {
	if account.Farms, err = s.knownFarms(account.Farms); err != nil {
		return err
	}
	account.Name, account.Role = strings.TrimSpace(account.Name), cmp.Or(account.Role, api.Viewer)
	account.Created, account.By = sample.Now(), c.Who.Name
	gateway := account.Gateway
	return s.EditAccess(c, func(state *access.State) error {
		var err error
		if account.Role == api.Gateway {
			account.Gateway, err = state.NameGateway(account.Farm, gateway, account.Name)
		}
		if err == nil {
			err = state.Add(*account)
		}
		if err != nil {
			return serve.BadRequest("%s", err)
		}
		return nil
	})
}

// knownFarms sorts a list, or refuses one with a farm that the catalogue lacks.
func (s *Server) knownFarms(farms []int) ([]int, error) {
	config, err := s.Config()
	for _, farm := range farms {
		if err == nil && config.Catalog.Farm(farm) == nil {
			err = serve.NotFound("there is no farm %d", farm)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(farms))), err
}

func (s *Server) hashPassword(c *serve.Call, text string) (*access.Password, error) {
	leave, err := s.Hashing.Enter(c)
	if err != nil {
		return nil, err
	}
	defer leave()
	password, err := access.NewPassword(text)
	if err != nil {
		return nil, serve.BadRequest("%s", err)
	}
	return password, nil
}

func userOf(a *access.Account) api.User {
	return api.User{Name: a.Name, Role: a.Role, Farms: a.Farms, Created: api.Time(a.Created), Unconfirmed: a.Unconfirmed}
}

func tokenOf(a *access.Account) api.Token {
	return api.Token{
		Name: a.Name, Role: a.Role, Farms: a.Farms, Farm: a.Farm, Turbines: a.Turbines, Gateway: a.GatewayName(),
		Expires: api.Time(a.Expires), Created: api.Time(a.Created), By: a.By, Unconfirmed: a.Unconfirmed,
	}
}

func findUser(state *access.State, name string) (*access.Account, error) {
	if account := state.Find(name); account != nil && account.Password != nil {
		return account, nil
	}
	return nil, serve.NotFound("there is no user %q", name)
}

func (s *Server) ListUsers(*serve.Call) (any, error) {
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	users := []api.User{}
	for _, a := range state.Accounts {
		if a.Password != nil {
			users = append(users, userOf(&a))
		}
	}
	return users, nil
}

func (s *Server) AddUser(c *serve.Call) (any, error) {
	var req api.User
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	password, err := s.hashPassword(c, req.Password)
	if err != nil {
		return nil, err
	}
	account := &access.Account{Name: req.Name, Role: req.Role, Farms: req.Farms, Password: password}
	if err := s.addAccount(c, account); err != nil {
		return nil, err
	}
	s.Audit(c, "added user %s as %s", account.Name, account.Role.Of(account.Farms))
	return userOf(account), nil
}

func (s *Server) ChangeUser(c *serve.Call) (any, error) {
	var req api.User
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if req.Name != "" && !strings.EqualFold(req.Name, c.PathValue("name")) {
		return nil, serve.BadRequest("a user's name can't change: add a new user instead")
	}
	return s.updateUser(c, c.PathValue("name"), req)
}

func (s *Server) ChangePassword(c *serve.Call) (any, error) {
	var req api.PasswordChange
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if _, err := s.checkPassword(c, c.Who.Name, req.Old); err != nil {
		return nil, err
	}
	return s.updateUser(c, c.Who.Name, api.User{Password: req.New})
}

// updateUser sets a person's role, farms or password.
func (s *Server) updateUser(c *serve.Call, name string, req api.User) (user api.User, err error) {
	var password *access.Password
	var what []string
	if req.Role != "" {
		what = append(what, "the role "+string(req.Role))
	}
	farms, err := s.knownFarms(req.Farms)
	switch {
	case err != nil:
		return user, err
	case farms != nil:
		what = append(what, "only "+api.Numbered("farm", farms))
	case req.Farms != nil:
		what = append(what, "every farm")
	}
	if req.Password != "" {
		if password, err = s.hashPassword(c, req.Password); err != nil {
			return user, err
		}
		what = append(what, "a new password")
	}
	if what == nil {
		return user, serve.BadRequest("give a new role, new farms or a new password")
	}
	err = s.EditAccess(c, func(state *access.State) error {
		account, err := findUser(state, name)
		if err != nil {
			return err
		}
		account.Role, account.Password = cmp.Or(req.Role, account.Role), cmp.Or(password, account.Password)
		if password != nil {
			account.Unconfirmed, account.Restored = false, false
		}
		if req.Farms != nil {
			account.Farms = farms
		}
		if err := access.CheckGrant(account.Role, account.Farms); err != nil {
			return serve.BadRequest("%s", err)
		}
		user = userOf(account)
		return nil
	})
	if err == nil {
		s.Audit(c, "gave user %s %s", user.Name, strings.Join(what, " and "))
	}
	return user, err
}

func (s *Server) RemoveUser(c *serve.Call) (any, error) {
	err := s.EditAccess(c, func(state *access.State) error {
		account, err := findUser(state, c.PathValue("name"))
		if err == nil {
			state.Remove(account.Name)
		}
		return err
	})
	if err == nil {
		s.Audit(c, "removed user %s", c.PathValue("name"))
	}
	return nil, err
}

func (s *Server) ListTokens(*serve.Call) (any, error) {
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	tokens := []api.Token{}
	setup, err := state.Setup(s.FS, s.Node.Data)
	if setup != nil {
		tokens = append(tokens, tokenOf(setup))
	}
	for _, a := range state.Accounts {
		if a.Token != nil {
			tokens = append(tokens, tokenOf(&a))
		}
	}
	return tokens, err
}

func (s *Server) AddToken(c *serve.Call) (any, error) {
	var req api.Token
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	secret := access.NewToken()
	account := &access.Account{Name: req.Name, Role: req.Role, Farms: req.Farms, Token: access.Digest(secret), Expires: sample.Time(req.Expires)}
	account.Gateway, account.Farm, account.Turbines = req.Gateway, req.Farm, slices.Compact(slices.Sorted(slices.Values(req.Turbines)))
	if err := s.CheckGateway(account); err != nil {
		return nil, err
	}
	if account.Expired(sample.Now()) {
		return nil, serve.BadRequest("expires is in the past")
	}
	if err := s.addAccount(c, account); err != nil {
		return nil, err
	}
	s.Audit(c, "made token %s as %s", account.Name, account.Role.Of(account.Farms))
	token := tokenOf(account)
	token.Secret = secret
	return token, nil
}

// CheckGateway refuses a limit to a farm or turbine that the catalogue lacks.
func (s *Server) CheckGateway(account *access.Account) error {
	config, err := s.Config()
	if err != nil || account.Farm == 0 {
		return err
	}
	for _, turbine := range append([]int{0}, account.Turbines...) {
		if _, err := s.FindTurbine(config, account.Farm, turbine); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) RevokeToken(c *serve.Call) (any, error) {
	name := c.PathValue("name")
	err := s.EditAccess(c, func(state *access.State) error {
		account, err := s.findAccount(state, name)
		switch {
		case err != nil:
			return err
		case account == nil || account.Token == nil:
			return serve.NotFound("there is no token %q", name)
		case account.Name == access.SetupName:
			state.RevokedSetup = append(state.RevokedSetup, account.Token)
		default:
			state.Remove(account.Name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Audit(c, "revoked token %s", name)
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	return nil, state.DropRevokedSetup(s.FS, s.Node.Data)
}

func (s *Server) ConfirmAccounts(c *serve.Call) (any, error) {
	var names []string
	err := s.EditAccess(c, func(state *access.State) error {
		names = state.Unconfirmed()
		state.Confirm()
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Audit(c, "confirmed %s from a backup", api.Count(len(names), "account"))
	return api.Done{Count: len(names)}, s.confirmProvider(c)
}
