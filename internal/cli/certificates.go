package cli

import (
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/osfile"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func place(farm int) string {
	if farm == 0 {
		return "headquarters"
	}
	return fmt.Sprint("farm ", farm)
}

func codesCommand() *cobra.Command {
	var req api.JoinCode
	var expires string
	add := Command("add --farm NUMBER | --hq", "Make a join code, and print it this once", cobra.NoArgs, func(s *Session) (err error) {
		if req.Expires, err = parseTime("expires", expires, time.Now(), 1); err != nil {
			return err
		}
		code, err := s.AddJoinCode(s.Ctx, req)
		return s.show(code, err, func() {
			s.note("This code admits %s to %s until %s. Keep it safe: it is not shown again.", api.Count(code.Machines, "machine"), place(code.Farm), when(code.Expires))
			s.say("%s", code.Code)
		})
	})
	add.Flags().IntVar(&req.Farm, "farm", 0, "admit edges to this farm")
	add.Flags().BoolVar(&req.HQ, "hq", false, "admit headquarters machines, which get the fleet's authority")
	add.Flags().IntVar(&req.Machines, "machines", 0, "how many it admits (default: 10 to a farm, 1 to headquarters)")
	add.Flags().StringVar(&expires, "expires", "", "a `time` in UTC, or a length of up to 7d (default: 8h)")
	return group("codes", "Manage the codes with which machines join", add,
		Command("list", "List those that still work", cobra.NoArgs, func(s *Session) error {
			codes, err := s.JoinCodes(s.Ctx)
			return s.show(codes, err, func() {
				columns(s, codes, "There is no join code.", "ID|FOR|MACHINES LEFT|EXPIRES|BY", func(c *api.JoinCode) []any {
					return []any{c.ID, place(c.Farm), c.Machines, when(c.Expires), c.By}
				})
			})
		}),
		Command("revoke ID", "End a code; the machines that it has admitted stay", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.RevokeJoinCode(s.Ctx, s.Args[0]), "Revoked join code %s.", s.Args[0])
		}))
}

func certificatesCommand() *cobra.Command {
	var farm int
	var atHQ, yes bool
	revoke := Command("revoke NAME --farm NUMBER | --hq", "Shut out a machine or gateway, and end its connections", cobra.ExactArgs(1), func(s *Session) error {
		if atHQ == (farm != 0) {
			return errors.New("say where it is, with either --farm or --hq")
		}
		name := strings.ToLower(s.Args[0])
		if !yes && !s.confirm(fmt.Sprintf("Shut out %s of %s? It can then send nothing that it still holds.", name, place(farm))) {
			return errors.New("nothing was revoked; --yes goes ahead without asking")
		}
		listed, err := s.Certificates(s.Ctx)
		if err != nil {
			return err
		}
		done := "Revoked %s. A farm whose link is down accepts it until the link is back."
		if !slices.ContainsFunc(listed, func(c api.Certificate) bool { return c.Farm == farm && c.Name == name }) {
			done = "Headquarters has no record of %s, which a restore may have lost. Any certificate of exactly that name is now revoked, so check its spelling and its farm."
		}
		return s.done(s.RevokeCertificate(s.Ctx, farm, name), done, name)
	})
	revoke.Flags().IntVar(&farm, "farm", 0, "its farm")
	revoke.Flags().BoolVar(&atHQ, "hq", false, "it is a headquarters machine")
	revoke.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask first")
	return group("certificates", "Manage the certificates of machines and gateways", gatewayCommand(), browserCommand(), revoke,
		Command("list", "List them", cobra.NoArgs, func(s *Session) error {
			all, err := s.Certificates(s.Ctx)
			return s.show(all, err, func() {
				columns(s, all, "No machine has joined yet.", "AT|ROLE|NAME|ADDRESS OR TURBINES|ISSUED|BY|STATE", func(c *api.Certificate) []any {
					scope, state := c.Address, "renews by itself"
					if c.Expires != 0 {
						scope, state = "all turbines", "ends "+when(c.Expires)
					}
					if c.Turbines != nil {
						scope = api.Turbines(s.forNames(), c.Farm, c.Turbines...)
					}
					if c.Revoked {
						state = "revoked"
					}
					return []any{place(c.Farm), c.Role, c.Name, scope, when(c.Issued), c.By, state}
				})
			})
		}))
}

func gatewayCommand() *cobra.Command {
	var req api.GatewayRequest
	var out, requestFile string
	cmd := Command("add NAME --farm NUMBER --out FOLDER", "Give a gateway a certificate for its turbines", cobra.ExactArgs(1), func(s *Session) error {
		req.Name = strings.ToLower(s.Args[0])
		key, err := s.gatewayKey(requestFile)
		if err != nil {
			return err
		}
		if creds, err := trust.Load(out); err == nil && (!req.Replace || creds.Identity().Role != trust.Gateway || creds.Identity().Name != req.Name) {
			return fmt.Errorf("%s holds the credentials of %s: choose another folder", out, creds.Identity())
		}
		if err := os.MkdirAll(filepath.Dir(trust.NodeFile(out)), 0o700); err != nil {
			return err
		}
		req.Request = key.DER
		cert, err := s.AddGateway(s.Ctx, req)
		if err != nil {
			return err
		}
		file, what, err := saveGateway(key, cert, out)
		return s.show(cert, err, func() {
			s.say("Gateway %s of farm %d has a certificate until %s.\n  %s  %s\n  %s  the fleet's authority",
				cert.Name, cert.Farm, when(cert.Expires), file, what, trust.AuthorityFile(out))
			s.noteGateway(cert.Farm, cert.Gateway)
		})
	})
	flags := cmd.Flags()
	flags.IntVar(&req.Farm, "farm", 0, "the gateway's farm")
	flags.IntSliceVar(&req.Turbines, "turbines", nil, "its `turbines`, if not the whole farm")
	acceptNames(cmd, "turbines")
	flags.StringVar(&req.Gateway, "gateway", "", gatewayUsage)
	flags.StringVar(&out, "out", "", "`folder` to write to")
	flags.StringVar(&requestFile, "request", "", "sign this PEM certificate request, so that the key stays on the gateway")
	flags.BoolVar(&req.Replace, "replace", false, "revoke the earlier certificate of that name")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

// gatewayKey makes a key or, from a file, a request whose key is elsewhere.
func (s *Session) gatewayKey(requestFile string) (*trust.Request, error) {
	if requestFile == "" {
		return trust.NewRequest()
	}
	text, err := s.readText(requestFile)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode([]byte(text))
	if block == nil || !strings.HasSuffix(block.Type, "CERTIFICATE REQUEST") {
		return nil, fmt.Errorf(`%s does not start with a PEM certificate request, such as "openssl req -new" writes`, requestFile)
	}
	return &trust.Request{DER: block.Bytes}, nil
}

func saveGateway(key *trust.Request, cert api.Certificate, out string) (file, what string, err error) {
	if key.Key == nil {
		file = filepath.Join(filepath.Dir(trust.NodeFile(out)), "certificate.pem")
		write := func(path string, der []byte) error {
			return osfile.Replace(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644)
		}
		return file, "its certificate", errors.Join(write(file, cert.DER), write(trust.AuthorityFile(out), cert.Authority))
	}
	creds, err := key.Credentials(cert.DER, cert.Authority)
	if err == nil {
		err = creds.Save(out)
	}
	return trust.NodeFile(out), "its certificate and secret key", err
}

func browserCommand() *cobra.Command {
	return Command("browser FILE", "Save a certificate for browsers to trust, which vouches only for the fleet's machines", cobra.ExactArgs(1), func(s *Session) error {
		authority, err := s.BrowserAuthority(s.Ctx)
		if err == nil {
			err = os.WriteFile(s.Args[0], []byte(authority.PEM), 0o644)
		}
		return s.show(authority, err, func() {
			s.say("Saved %s. It vouches for %s.\nSave it again after another machine joins.", s.Args[0], strings.Join(authority.Hosts, ", "))
		})
	})
}
