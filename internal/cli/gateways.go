package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

const gatewayUsage = "the `name` of the gateway that it is for, if that is not its own, as when it replaces other credentials"

func gatewaysCommand() *cobra.Command {
	var req api.GatewayRecord
	set := Command("set NAME --farm NUMBER", "Declare what a gateway's messages can't show", cobra.ExactArgs(1), func(s *Session) error {
		req.Name, req.Quality, req.Retained, req.Aliases = s.Args[0], strings.ToLower(req.Quality), strings.ToLower(req.Retained), strings.ToLower(req.Aliases)
		req.Order, req.Twin = strings.ToLower(req.Order), strings.ToLower(req.Twin)
		g, err := s.ChangeGateway(s.Ctx, req)
		return s.show(g, err, func() {
			s.say("Gateway %s of farm %d: %s. That counts from when its farm hears of it.", g.Name, g.Farm, g.Settings())
		})
	})
	set.Flags().StringVar(&req.Quality, "quality", "", "opc-ua if its quality 0 is good, opc-classic if that is bad, or undeclared")
	set.Flags().StringVar(&req.Retained, "retained", "", "new if the retained values with no time that its bridge opens with count, old if they don't, or undeclared")
	set.Flags().StringVar(&req.Aliases, "aliases", "", "fixed if each Sparkplug alias stands for the same metric in every birth, changing if not, or undeclared")
	set.Flags().StringVar(&req.Order, "order", "", "oldest-first if it sends each sensor's samples from one queue, in the order in which it took them, never-corrects if it only never changes or fills in a stretch that it has sent, any if neither, or undeclared")
	set.Flags().StringVar(&req.Twin, "twin", "", "yes if it sends everything to two edges, with its source's times, no, or undeclared")
	remove := Command("remove NAME --farm NUMBER", "Forget a gateway that has no credentials left", cobra.ExactArgs(1), func(s *Session) error {
		return s.done(s.RemoveGateway(s.Ctx, req.Farm, s.Args[0]), "Removed %s.", s.Args[0])
	})
	for _, cmd := range [...]*cobra.Command{set, remove} {
		cmd.Flags().IntVar(&req.Farm, "farm", 0, "its farm")
		cobra.CheckErr(cmd.MarkFlagRequired("farm"))
	}
	return group("gateways", "Manage what lasts of gateways, whichever credentials they use", set, remove,
		Command("list", "List them", cobra.NoArgs, func(s *Session) error {
			all, err := s.Gateways(s.Ctx)
			return s.show(all, err, func() {
				names := func(list []string) string { return cmp.Or(strings.Join(list, ", "), "none") }
				columns(s, all, "No gateway has a token or a certificate.", "FARM|NAME|QUALITY|RETAINED|ALIASES|ORDER|TWIN|TOKENS|CERTIFICATES", func(g *api.GatewayRecord) []any {
					return []any{g.Farm, g.Name, g.Quality, g.Retained, g.Aliases, g.Order, g.Twin, names(g.Tokens), names(g.Certificates)}
				})
			})
		}))
}

// noteGateway says whose new credentials are, since those of a new gateway vouch for none of an old one's values.
func (s *Session) noteGateway(farm int, name string) {
	all, err := s.Gateways(s.Ctx)
	if err != nil { // The credentials are made, and must be shown.
		return
	}
	hasOthers := false
	for _, g := range all {
		isOld := len(g.Tokens)+len(g.Certificates) > 1 || g.Quality != api.Undeclared || g.Retained != api.Undeclared || g.Aliases != api.Undeclared || g.Order != api.Undeclared || g.Twin != api.Undeclared
		if g.Farm == farm && g.Name == name && isOld {
			s.note("It is for the gateway %s: %s.", g.Name, g.Settings())
			return
		}
		hasOthers = hasOthers || g.Farm == farm && g.Name != name
	}
	if hasOthers {
		s.note("It is for the gateway %s. If it is to replace another's credentials, make it again with --gateway and that one's name.", name)
	}
}
