package settings

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

// maxLinks is satlink.MaxPaths.
const maxLinks = 4

// Link is one of a farm's ways to headquarters.
type Link struct {
	Name string `toml:"name"`
	// From is this machine's address on the link.
	From string `toml:"from,omitempty"`
	// HQ and Standby replace the edge's on this link, in the same order.
	HQ      []string `toml:"hq,omitempty"`
	Standby []string `toml:"hq_standby,omitempty"`
	Mbps    float64  `toml:"mbps,omitempty"`
	Metered bool     `toml:"metered,omitempty"`
}

// AllHQ returns the addresses of headquarters' machines, and then the standby ones.
func (e *Edge) AllHQ() []string { return e.Over(Link{}) }

// Over is AllHQ on a link.
func (e *Edge) Over(l Link) []string {
	if len(l.HQ) == 0 {
		l.HQ = e.HQ
	}
	if len(l.Standby) == 0 {
		l.Standby = e.Standby
	}
	return slices.Concat(l.HQ, l.Standby)
}

func (e *Edge) validateLinks() error {
	switch {
	case len(e.Links) > maxLinks:
		return fmt.Errorf("links lists %d, and a farm can use at most %d", len(e.Links), maxLinks)
	case len(e.Links) > 0 && e.LinkMbps != 0:
		return errors.New("link_mbps is for a farm with no list of links: give each link its own mbps")
	}
	for i, l := range e.Links {
		if err := e.validateLink(l, e.Links[:i]); err != nil {
			return fmt.Errorf("link %d: %w", i+1, err)
		}
	}
	return nil
}

func (e *Edge) validateLink(l Link, earlier []Link) (err error) {
	_, badFrom := netip.ParseAddr(l.From)
	switch {
	case l.Name == "" || len(l.Name) > 64:
		return errors.New("give it a name of at most 64 bytes")
	case l.From != "" && badFrom != nil:
		return fmt.Errorf("from must be one of this machine's IP addresses, such as \"10.0.2.5\", and is %q", l.From)
	case len(l.Standby) > 0 && len(l.Standby) != len(e.Standby):
		return fmt.Errorf("its hq_standby must list the same %d machines as the edge's, in the same order", len(e.Standby))
	case len(l.HQ) > 0 && len(l.HQ) != len(e.HQ):
		return fmt.Errorf("its hq must list the same %d machines as the edge's, in the same order", len(e.HQ))
	case l.Mbps < 0:
		return errors.New("mbps cannot be below zero")
	}
	for _, other := range earlier {
		if other.Name == l.Name {
			return fmt.Errorf("another link is called %q too", l.Name)
		}
		if other.From == l.From && slices.Equal(e.Over(other), e.Over(l)) {
			return fmt.Errorf("it would take the same route as %q: give it its own from or hq", other.Name)
		}
	}
	for _, addr := range slices.Concat(l.HQ, l.Standby) {
		err = errors.Join(err, address("hq", addr))
	}
	return err
}
