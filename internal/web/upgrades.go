package web

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// uploadWithin lets a package come over a slow office line.
const uploadWithin = 15 * time.Minute

func (s *Server) upgrader() (model.Upgrader, error) {
	if hq, ok := s.Backend.(model.HasUpgrader); ok && s.HQ != nil {
		return hq.Upgrader(), nil
	}
	return nil, s.NotHQ()
}

// upgrading is a route that makes some change, or none, and answers with the state of the upgrades.
func (s *Server) upgrading(change func(*serve.Call, model.Upgrader) error) serve.Handler {
	return func(c *serve.Call) (any, error) {
		u, err := s.upgrader()
		if err == nil && change != nil {
			err = change(c, u)
		}
		if err != nil {
			return nil, err
		}
		return u.Show()
	}
}

func (s *Server) addPackage(c *serve.Call) error {
	u, err := s.upgrader()
	if err := cmp.Or(err, c.Params().Done()); err != nil {
		return err
	}
	_ = http.NewResponseController(c.W).SetReadDeadline(time.Now().Add(uploadWithin)) // Only one without a connection has none.
	var file api.PackageFile
	if err := c.ReadUpTo(int64(base64.StdEncoding.EncodedLen(signed.MaxSize))+1024, &file); err != nil {
		return err
	}
	added, err := u.AddPackage(c.Context(), file.Data)
	if err != nil {
		return err
	}
	s.Audit(c, "added the package of release %s for %s, signed by %s", added.Release, added.Processor, added.Key)
	return s.Send(c, "application/json", serve.MustJSON(added))
}

func (s *Server) startUpgrade(c *serve.Call, u model.Upgrader) error {
	var req api.UpgradeRequest
	if err := c.Read(&req); err != nil {
		return err
	}
	req.TrialSeconds, req.PauseSeconds = cmp.Or(req.TrialSeconds, new(60)), cmp.Or(req.PauseSeconds, new(600))
	req.Release = strings.TrimPrefix(strings.TrimSpace(req.Release), "v")
	switch {
	case !signed.IsRelease(req.Release):
		return serve.BadRequest("give the release's number, such as 0.7.0")
	case *req.TrialSeconds < 1 || *req.TrialSeconds > 300:
		return serve.BadRequest("an edge's trial lasts from 1 s to 5 minutes")
	case *req.PauseSeconds < 0 || *req.PauseSeconds > 7*24*3600:
		return serve.BadRequest("the pause between stages lasts from 0 s to 7 days")
	}
	if err := u.Start(c.Context(), req, c.Who.Name); err != nil {
		return err
	}
	farms := "every farm"
	if len(req.Stages) > 0 {
		var stages []string
		for _, stage := range req.Stages {
			stages = append(stages, farmList(stage))
		}
		farms = strings.Join(stages, ", then ")
	}
	s.Audit(c, "started the upgrade to release %s of %s", req.Release, farms)
	return nil
}

func (s *Server) stopUpgrade(c *serve.Call, u model.Upgrader) error {
	release, err := u.Stop(c.Context(), c.Who.Name)
	if err == nil {
		s.Audit(c, "stopped the upgrade to release %s", release)
	}
	return err
}

func (s *Server) goBack(c *serve.Call, u model.Upgrader) error {
	var req api.UpgradeFarms
	if err := c.Read(&req); err != nil {
		return err
	}
	farms, err := u.GoBack(c.Context(), req.Farms, c.Who.Name)
	if err == nil {
		s.Audit(c, "had %s go back to the release before", farmList(farms))
	}
	return err
}

func (s *Server) makeFinal(c *serve.Call, u model.Upgrader) error {
	var req api.UpgradeFarms
	if err := c.Read(&req); err != nil {
		return err
	}
	farms, err := u.MakeFinal(c.Context(), req.Farms)
	if err == nil {
		s.Audit(c, "made the upgrade of %s final", farmList(farms))
	}
	return err
}

func farmList(farms []int) string {
	if len(farms) == 1 {
		return fmt.Sprint("farm ", farms[0])
	}
	return "farms " + strings.ReplaceAll(strings.Trim(fmt.Sprint(farms), "[]"), " ", ", ")
}
