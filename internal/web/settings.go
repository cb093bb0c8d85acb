package web

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const settingsShown, longestSettingsNote = 100, 500

// farmOfPath also finds a farm that has connected and is not yet in the catalogue, as while it is installed.
func (s *Server) farmOfPath(c *serve.Call) (model.Farm, error) {
	id, _ := strconv.Atoi(c.PathValue("farm"))
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return model.Farm{}, err
	}
	isKnown := slices.ContainsFunc(fleet.Farms, func(f model.Farm) bool { return f.ID == id })
	if config := s.Backend.Config(); !isKnown && (s.HQ == nil || config == nil || config.Catalog.Farm(id) == nil) {
		return model.Farm{}, serve.NotFound("this machine knows no farm %.20q", c.PathValue("farm"))
	}
	farm := fleet.Farm(id)
	farm.ID = id
	return farm, nil
}

// keptSettings is one farm's.
type keptSettings struct {
	model.SettingsKeeper
	farm    model.Farm
	history []model.SettingsChange
}

func (s *Server) keptSettings(c *serve.Call) (k keptSettings, err error) {
	var ok bool
	if k.SettingsKeeper, ok = s.Backend.(model.SettingsKeeper); !ok {
		return k, serve.Forbidden("only an admin of all farms sees their settings")
	}
	if k.farm, err = s.farmOfPath(c); err == nil {
		k.history, err = k.SettingsHistory(k.farm.ID)
	}
	return k, err
}

func (k keptSettings) find(match func(*model.SettingsChange) bool) model.SettingsChange {
	for i := range k.history {
		if match(&k.history[i]) {
			return k.history[i]
		}
	}
	return model.SettingsChange{}
}

func (k keptSettings) latest() model.SettingsChange {
	return k.find(func(*model.SettingsChange) bool { return true })
}

func (k keptSettings) inForce() model.SettingsChange {
	return k.find(func(change *model.SettingsChange) bool { return change.Undone == "" })
}

// hideSecrets is settings.Farm.Hide of a stored version.
func hideSecrets(change *model.SettingsChange, secrets settings.Secrets) string {
	farm, err := settings.ReadFarm(change.Text)
	if err != nil {
		return "# This version can't be read.\n"
	}
	return farm.Hide(change.Version, secrets)
}

func (k keptSettings) describe() api.FarmSettings {
	inForce := k.inForce()
	out := api.FarmSettings{
		Farm: k.farm.ID, Version: inForce.Version, Text: hideSecrets(&inForce, nil), Latest: k.latest().Version,
		LinkUp: k.farm.LinkUp, Edges: k.edges(), History: []api.SettingsVersion{},
	}
	for _, change := range k.history[:min(len(k.history), settingsShown)] {
		out.History = append(out.History, api.SettingsVersion{
			Version: change.Version, At: api.Time(change.At), By: change.By, Note: change.Note, Text: hideSecrets(&change, nil), Undone: change.Undone,
		})
	}
	return out
}

func (k keptSettings) edges() []api.EdgeSettings {
	inForce, out := k.inForce(), []api.EdgeSettings{}
	for _, edge := range k.farm.Health.Edges {
		has := edge.Settings
		one := api.EdgeSettings{Name: edge.Name, State: api.SettingsWaiting, Version: k.find(func(change *model.SettingsChange) bool { return change.At == has.Kept }).Version}
		switch {
		case edge.State == "down":
			one.State = api.SettingsDown
		case has.Trying != 0:
			one.State = api.SettingsTrying
		case one.Version == inForce.Version:
			one.State = api.SettingsCurrent
		case has.Undone != 0 && has.Undone == inForce.At && inForce.Proven: // Otherwise the version is about to be undone.
			one.State = api.SettingsUndone
		}
		for _, problem := range edge.Problems {
			if words, ok := strings.CutSuffix(problem, records.SettingsAdvice); ok {
				one.Problems = append(one.Problems, words)
			}
		}
		out = append(out, one)
	}
	return out
}

func (s *Server) showSettings(c *serve.Call) (any, error) {
	k, err := s.keptSettings(c)
	if err != nil {
		return nil, err
	}
	return k.describe(), nil
}

// check returns a request's settings with their secrets, and the keys in which they differ from those in force.
func (k keptSettings) check(text string) (next settings.Farm, changed []string, err error) {
	secrets := settings.Secrets{}
	for i := range k.history {
		if strings.Contains(text, fmt.Sprintf(" %d.", k.history[i].Version)) { // As each of its stand-ins has.
			hideSecrets(&k.history[i], secrets)
		}
	}
	if next, err = settings.ParseFarm(text); err == nil {
		next, err = next.Reveal(secrets)
	}
	if err == nil {
		_, err = settings.ParseFarm(next.Text()) // As edges will get it.
	}
	if err != nil {
		return next, nil, err
	}
	old, _ := settings.ReadFarm(k.inForce().Text)
	for _, edge := range append([]string{""}, next.Edges()...) {
		isKnown := slices.Contains(old.Edges(), edge) || slices.ContainsFunc(k.farm.Health.Edges, func(e records.EdgeHealth) bool { return e.Name == edge })
		if edge != "" && !isKnown {
			return next, nil, fmt.Errorf("farm %d has no edge called %.64q: give an edge its own table once it has joined", k.farm.ID, edge)
		}
		for i, receiver := range next.Receivers(edge) {
			if _, err := Receiver(receiver); err != nil {
				return next, nil, fmt.Errorf("receiver %d: %w", i+1, err)
			}
		}
	}
	return next, next.Changes(old), nil
}

func (s *Server) setSettings(c *serve.Call) (any, error) {
	var req api.SettingsRequest
	if err := c.ReadUpTo(8*settings.MaxFarmText, &req); err != nil {
		return nil, err
	}
	if req.Text == nil {
		return nil, serve.BadRequest("give the settings as text, which may be empty")
	}
	if err := serve.Short("note", req.Note, longestSettingsNote); err != nil {
		return nil, err
	}
	k, err := s.keptSettings(c)
	if err != nil {
		return nil, err
	}
	next, changed, err := k.check(*req.Text)
	if err != nil {
		return nil, serve.BadRequest("%s", err)
	}
	latest := k.latest()
	isSeen := req.Latest == nil || *req.Latest == latest.Version
	// The same again is a new version only where that makes some edge try again.
	wouldHelp := latest.Undone != "" || slices.ContainsFunc(k.edges(), func(e api.EdgeSettings) bool { return len(e.Problems) > 0 })
	if next.Text() == latest.Text && (!isSeen || !wouldHelp || latest.Version == 0) {
		return k.describe(), nil
	}
	if err := k.askIfErasing(next); err != nil && !req.Confirm && isSeen {
		return nil, err
	}
	change := model.SettingsChange{FarmSettings: records.FarmSettings{Version: latest.Version + 1, Text: next.Text()}, By: c.Who.Name, Note: req.Note}
	if err = model.ErrConflict; isSeen {
		err = k.AddSettings(c.Context(), k.farm.ID, change)
	}
	if errors.Is(err, model.ErrConflict) {
		return nil, serve.Conflict("farm %d's settings have been changed meanwhile: look at that first", k.farm.ID)
	} else if err != nil {
		return nil, err
	}
	s.Audit(c, "set version %d of farm %d's settings, which changes %s", change.Version, k.farm.ID, cmp.Or(strings.Join(changed, ", "), "nothing"))
	return s.showSettings(c)
}
