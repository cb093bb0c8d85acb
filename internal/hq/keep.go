package hq

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// keepCredentials serves the registrar, renews this machine's own certificate and follows
// revocations, until ctx ends. A machine without the authority's key has no registrar.
func (h *HQ) keepCredentials(ctx context.Context) error {
	node := h.opts.Settings.Node
	switch authority, err := trust.LoadAuthority(node.Data); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	default:
		addr, err := enrol.RegistrarOf(node.Listen)
		if err != nil {
			return err
		}
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("listen for machines that join or renew: %w", err)
		}
		h.server.ServeRegistrar(l, authority)
	}
	members := func() map[string]string {
		addrs := map[string]string{}
		for _, m := range h.archive.Members() {
			addrs[m.Name] = m.Addr
		}
		return addrs
	}
	enrol.Keeper{Creds: h.opts.Creds, Data: node.Data, HQ: []string{node.Peers[node.Name]}, Config: h.Config, Members: members, Log: h.log}.Run(ctx)
	return nil
}
