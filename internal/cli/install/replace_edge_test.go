//go:build linux

package install_test

import (
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestAWorkingEdgeIsNotReplacedWhileAnotherIsDown(t *testing.T) {
	s := newSite(t)
	edges := []*machine{s.add("e1", 1), s.add("e2", 1), s.add("e3", 1)}
	s.start(edges...)
	s.ready(edges...)
	edges[2].stop()
	s.eventually("headquarters hears that one is down", func() bool {
		farm, live := s.farm(s.hq)
		return farm.LinkUp && len(farm.Edges) == 3 && len(live) == 2
	})
	s.refused(s.join(s.machine("e2", 1), s.code(api.JoinCode{Farm: 1}), true), "may have the only copy")
}

func TestNoEdgeIsReplacedWhileItsFarmCannotBeAsked(t *testing.T) {
	s := newSite(t)
	edges := []*machine{s.add("e1", 1), s.add("e2", 1)}
	s.start(edges...)
	s.ready(edges...)
	edges[0].stop()
	s.eventually("the link is down", func() bool {
		farm, _ := s.farm(s.hq)
		return !farm.LinkUp
	})
	code := s.code(api.JoinCode{Farm: 1})
	s.refused(s.join(s.machine("e2", 1), code, true), "e2 may have the only copy")
	edges[1].stop()
	s.refused(s.join(s.machine("e2", 1), code, true), "e2 may have the only copy")
	edges[0], _ = s.replace("e1")
	s.start(edges...)
	s.ready(edges...)
}
