package alerts

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// maxShelfDays keeps a slip of the year from silencing a turbine for good.
	maxShelfDays = 90
	maxShelves   = 2000
)

func shelfOf(s records.Shelf) api.Shelf {
	return api.Shelf{
		ID: s.ID, Farm: s.Farm, Turbine: s.Turbine, Rule: s.Rule,
		Reason: s.Reason, By: s.By, From: api.Time(s.From), Until: api.Time(s.Until),
	}
}

func ended(shelf records.Shelf, now sample.Time) bool {
	return shelf.Until <= now || shelf.Until <= shelf.From
}

// shelves returns those that have not ended.
func (s *Server) shelves() []records.Shelf {
	now := sample.Now()
	return slices.DeleteFunc(slices.Clone(s.Backend.Shelves()), func(shelf records.Shelf) bool { return ended(shelf, now) })
}

// ListShelves includes a shelf that has been ended, for as long as some farm still applies it.
func (s *Server) ListShelves(c *serve.Call) (any, error) { return s.Shelves(c) }

// Shelves returns those in force, and those whose end has not reached a farm. The first to end comes first.
func (s *Server) Shelves(c *serve.Call) ([]api.Shelf, error) {
	farms, err := s.shelvingFarms(c)
	if err != nil {
		return nil, err
	}
	now := sample.Now()
	out := []api.Shelf{}
	for _, shelf := range s.Backend.Shelves() {
		one := shelfOf(shelf)
		one.Ended, one.WaitingFarms = ended(shelf, now), awaiting(farms, shelf, now)
		if !one.Ended || one.WaitingFarms != nil {
			out = append(out, one)
		}
	}
	slices.SortFunc(out, func(a, b api.Shelf) int { return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.ID, b.ID)) })
	return out, nil
}

// shelvingFarms returns the farms to which this machine passes shelves on.
func (s *Server) shelvingFarms(c *serve.Call) ([]model.Farm, error) {
	if s.HQ == nil {
		return nil, nil
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	var farms []model.Farm
	for _, known := range config.Catalog.Farms {
		farms = append(farms, fleet.Farm(known.ID))
	}
	return farms, nil
}

// awaiting lists the farms where a shelf does not yet work as it does here.
func awaiting(farms []model.Farm, shelf records.Shelf, now sample.Time) []int {
	var ids []int
	for _, farm := range farms {
		has := farm.Shelves[shelf.ID]
		concerned := shelf.Farm == 0 || shelf.Farm == farm.ID
		matters := !ended(shelf, now) || has.Until > now
		if concerned && matters && has.Changed < shelf.Changed {
			ids = append(ids, farm.ID)
		}
	}
	return ids
}

func (s *Server) Shelve(c *serve.Call) (any, error) {
	var req api.Shelf
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	now := sample.Now()
	shelf := records.Shelf{
		ID: serve.NewID("h"), Farm: cmp.Or(req.Farm, s.Farm), Turbine: req.Turbine, Rule: req.Rule,
		Reason: strings.TrimSpace(req.Reason), By: c.Who.Name,
		From: max(now, sample.Time(req.From)), Until: sample.Time(req.Until), Changed: now,
	}
	if shelf.Turbine != 0 || shelf.Farm != 0 {
		if shelf.Farm, err = s.FindTurbine(config, shelf.Farm, shelf.Turbine); err != nil {
			return nil, err
		}
	}
	switch {
	case shelf.Turbine == 0 && shelf.Rule == 0:
		return nil, serve.BadRequest("say which rule or turbine to shelve")
	case shelf.Rule != 0 && serve.RuleIn(config, shelf.Rule) == nil:
		return nil, serve.NotFound("there is no rule %d", shelf.Rule)
	case shelf.Reason == "":
		return nil, serve.BadRequest("a shelf needs a reason, for whoever has the next shift")
	case shelf.Until == 0:
		return nil, serve.BadRequest("say until when to shelve")
	case shelf.Until <= now:
		return nil, serve.BadRequest("that time has passed: it is now %s UTC", now.UTC().Format("2006-01-02 15:04"))
	case shelf.Until <= shelf.From:
		return nil, serve.BadRequest("a shelf must end after it starts")
	case shelf.Until > now+maxShelfDays*24*sample.Hour:
		return nil, serve.BadRequest("a shelf can last at most %d days", maxShelfDays)
	}
	if err := serve.Short("reason", shelf.Reason, 500); err != nil {
		return nil, err
	}
	farms, err := s.shelvingFarms(c)
	if err != nil {
		return nil, err
	}
	if shelf, err = s.putShelf(c, shelf); err != nil {
		return nil, err
	}
	out := shelfOf(shelf)
	out.WaitingFarms = awaiting(farms, shelf, now)
	s.Audit(c, "shelved %s until %s (%s): %s", out.Subject(), shelf.Until.UTC().Format(time.RFC3339), shelf.ID, shelf.Reason)
	return out, nil
}

// putShelf stores a new shelf. If the same person has already shelved the same thing for the
// same reason, that shelf takes the new expiry instead, so that pressing twice makes one.
func (s *Server) putShelf(c *serve.Call, shelf records.Shelf) (records.Shelf, error) {
	leave, err := s.Editing.Enter(c)
	if err != nil {
		return shelf, err
	}
	defer leave()
	live := s.shelves()
	switch i := slices.IndexFunc(live, func(old records.Shelf) bool { return repeats(shelf, old) }); {
	case i >= 0:
		shelf.ID = live[i].ID
		shelf.From = min(shelf.From, live[i].From)
		shelf.Changed = max(shelf.Changed, live[i].Changed+1)
	case len(live) >= maxShelves:
		return shelf, serve.Conflict("there are already %d shelves: end one first", maxShelves)
	}
	return shelf, s.Backend.Shelve(c.Context(), shelf)
}

func repeats(shelf, old records.Shelf) bool {
	sameSubject := shelf.Farm == old.Farm && shelf.Turbine == old.Turbine && shelf.Rule == old.Rule
	overlaps := shelf.From <= old.Until && old.From <= shelf.Until
	return sameSubject && overlaps && shelf.By == old.By && shelf.Reason == old.Reason
}

func (s *Server) Unshelve(c *serve.Call) (any, error) {
	live := s.shelves()
	i := slices.IndexFunc(live, func(shelf records.Shelf) bool { return shelf.ID == c.PathValue("id") })
	if i < 0 {
		return nil, serve.NotFound("there is no shelf %q, or it has expired", c.PathValue("id"))
	}
	shelf, now := live[i], sample.Now()
	if s.Farm != 0 && shelf.Farm != s.Farm {
		return nil, serve.Forbidden("that shelf covers other farms too: end it at headquarters")
	}
	// The latest change wins, even if the machine that made the last one has a fast clock.
	shelf.Until, shelf.Changed = now, max(now, shelf.Changed+1)
	if err := s.Backend.Shelve(c.Context(), shelf); err != nil {
		return nil, err
	}
	s.Audit(c, "ended the shelf of %s (%s)", shelfOf(shelf).Subject(), shelf.ID)
	return nil, nil
}
