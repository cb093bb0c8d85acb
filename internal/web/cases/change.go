package cases

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxLine, maxText = 200, 4000

// edit is a request that has been checked.
type edit struct {
	api.CaseRequest
	add, remove []model.Alert
	words       []string // For the audit log.
}

func (s *Server) readEdit(c *serve.Call) (e *edit, err error) {
	e = &edit{}
	if err := c.Read(&e.CaseRequest); err != nil {
		return nil, err
	}
	for _, field := range []struct {
		name  string
		text  *string
		limit int
	}{{"title", e.Title, maxLine}, {"cause", e.Cause, maxText}, {"work order", e.WorkOrder, maxLine}, {"note", e.Note, maxText}} {
		if field.text == nil {
			continue
		}
		if *field.text = strings.TrimSpace(*field.text); field.limit == maxLine {
			*field.text = strings.Join(strings.Fields(*field.text), " ")
		}
		if err := serve.Short(field.name, *field.text, field.limit); err != nil {
			return nil, err
		}
		e.words = append(e.words, fmt.Sprintf("%s %q", field.name, *field.text))
	}
	for i, set := range []*bool{e.Hold, e.Follow, e.Closed} {
		if set != nil {
			e.words = append(e.words, fmt.Sprint([]string{"hold ", "follow ", "closed "}[i], *set))
		}
	}
	if e.Title != nil && *e.Title == "" {
		return nil, serve.BadRequest("a case needs a title")
	} else if len(e.Add)+len(e.Remove) > api.MaxCaseAlerts {
		return nil, tooManyAlerts()
	}
	for i, ids := range [][]string{e.Add, e.Remove} {
		if len(ids) > 0 {
			e.words = append(e.words, []string{"added ", "removed "}[i]+strings.Join(ids, " "))
		}
	}
	e.add, err = s.named(c, e.Add)
	return e, err
}

func tooManyAlerts() error {
	return serve.BadRequest("at most %s can be added to a case, or removed from one", api.Count(api.MaxCaseAlerts, "alert"))
}

// named finds alerts by their ids, or by their snapshots'.
func (s *Server) named(c *serve.Call, ids []string) (all []model.Alert, err error) {
	for _, id := range ids {
		some := make([]model.Alert, 1)
		if strings.HasPrefix(id, "a") {
			some[0], err = s.alerts.FindAlert(c, id)
		} else {
			some, err = s.alerts.Members(c, id)
		}
		if err != nil {
			return nil, err
		} else if all = append(all, some...); len(all) > api.MaxCaseAlerts {
			return nil, tooManyAlerts()
		}
	}
	return all, nil
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

func (e *edit) apply(k *model.Case, now sample.Time) error {
	texts := func() [4]string { return [...]string{k.Title, k.Cause, k.WorkOrder, k.Note} }
	before := texts()
	set(&k.Title, e.Title)
	set(&k.Cause, e.Cause)
	set(&k.WorkOrder, e.WorkOrder)
	if set(&k.Note, e.Note); texts() != before {
		if e.Version != 0 && e.Version != k.Version {
			return serve.Conflict("somebody has changed the case's words meanwhile: look at those first")
		}
		k.Version++
	}
	set(&k.Hold, e.Hold)
	set(&k.Follow, e.Follow)
	if set(&k.Closed, e.Closed); k.Closed && (len(e.add) > 0 && e.Closed == nil || e.Follow != nil && *e.Follow) {
		return serve.Conflict("case %s is closed: open it again first", k.ID)
	}
	k.Follow = k.Follow && !k.Closed
	for i := range e.add {
		a, id := &e.add[i], e.add[i].ID()
		if a.Farm != k.Farm {
			return serve.Conflict("the case is of farm %d, and alert %s of farm %d: open a case for that farm", k.Farm, id, a.Farm)
		}
		own := model.CaseAlert{ID: id, Turbine: a.Key.Turbine, Time: a.Time}
		if a.ByHand == nil {
			own.Rule = a.Rule
		}
		if a.Key.Turbine == 0 {
			own.Feeder = a.Key.Feeder
		}
		if k.LeftOut = slices.DeleteFunc(k.LeftOut, func(out records.AlertID) bool { return out == id }); !k.IsAdded(id) {
			k.Added = append(k.Added, own)
		}
	}
	k.Added = slices.DeleteFunc(k.Added, func(own model.CaseAlert) bool {
		return slices.Contains(e.Remove, own.ID.String()) || slices.ContainsFunc(e.remove, func(a model.Alert) bool { return a.ID() == own.ID })
	})
	slices.SortFunc(k.Added, func(a, b model.CaseAlert) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID)) })
	for i := range k.Added {
		if own := &k.Added[i]; k.Follow {
			own.Until = sample.Forever
		} else {
			own.Until = min(own.Until, now)
		}
	}
	for i := range e.remove {
		if a := &e.remove[i]; k.Has(a) {
			k.LeftOut = append(k.LeftOut, a.ID())
		}
	}
	if max(len(k.Added), len(k.LeftOut)) > api.MaxCaseAlerts {
		return tooManyAlerts()
	}
	return nil
}

// newID is the same for an account's requests with one key. No restore can have it given out twice, as a counter's might be.
func newID(who, key string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", who, cmp.Or(key, rand.Text())))
	return "c" + strings.ToLower(base32.StdEncoding.EncodeToString(sum[:])[:9])
}

// Open makes a case.
func (s *Server) Open(c *serve.Call) (any, error) {
	e, err := s.readEdit(c)
	if err != nil {
		return nil, err
	} else if e.Title == nil {
		return nil, serve.BadRequest("a case needs a title")
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	if len(e.add) > 0 {
		e.Farm = cmp.Or(e.Farm, e.add[0].Farm)
	} else if e.Farm, err = s.FindFarm(config, e.Farm); err != nil {
		return nil, err
	}
	e.Version = 0
	id, now := newID(c.Who.Name, e.Key), sample.Now()
	var k *model.Case
	var isNew bool
	if err := s.HQ.ChangeCase(c.Context(), id, func(old *model.Case) (*model.Case, error) {
		if k, isNew = old, old == nil; !isNew {
			return old, nil
		}
		k = &model.Case{ID: id, Farm: e.Farm, Hold: true, OpenedBy: c.Who.Name, Opened: now, ChangedBy: c.Who.Name, Changed: now}
		return k, e.apply(k, now)
	}); err != nil {
		return nil, err
	}
	if isNew {
		s.Audit(c, "opened case %s: %s", id, strings.Join(e.words, ", "))
	}
	return s.describe(c, k)
}

// update changes the case in the path, and returns it as it has been stored.
func (s *Server) update(c *serve.Call, change func(k *model.Case, now sample.Time) error) (k *model.Case, err error) {
	err = s.HQ.ChangeCase(c.Context(), c.PathValue("case"), func(old *model.Case) (*model.Case, error) {
		if k = old; k == nil {
			return nil, model.ErrNotFound
		}
		now := sample.Now()
		k.ChangedBy, k.Changed = c.Who.Name, max(now, k.Changed+1)
		return k, change(k, now)
	})
	return k, noCase(c, err)
}

// Change applies an api.CaseRequest.
func (s *Server) Change(c *serve.Call) (any, error) {
	k, err := s.find(c)
	if err != nil {
		return nil, err
	}
	e, err := s.readEdit(c)
	switch {
	case err != nil:
		return nil, err
	case e.Farm != 0 && e.Farm != k.Farm:
		return nil, serve.BadRequest("a case stays with its farm")
	case e.words == nil:
		return nil, serve.BadRequest("say what to change")
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(e.Remove))) {
		found, err := s.named(c, []string{id})
		if err != nil && !slices.ContainsFunc(k.Added, func(own model.CaseAlert) bool { return own.ID.String() == id }) { // Retention may have deleted it.
			return nil, err
		}
		if e.remove = append(e.remove, found...); len(e.remove) > api.MaxCaseAlerts {
			return nil, tooManyAlerts()
		}
	}
	if k, err = s.update(c, e.apply); err != nil {
		return nil, err
	}
	s.Audit(c, "changed case %s: %s", k.ID, strings.Join(e.words, ", "))
	return s.describe(c, k)
}

// Delete deletes a case and its files.
func (s *Server) Delete(c *serve.Call) (any, error) {
	var title string
	if err := s.HQ.ChangeCase(c.Context(), c.PathValue("case"), func(k *model.Case) (*model.Case, error) {
		if k == nil {
			return nil, model.ErrNotFound
		} else if title = k.Title; k.Hold {
			return nil, serve.Conflict("case %s is on hold: lift that first", k.ID)
		}
		return nil, nil
	}); err != nil {
		return nil, noCase(c, err)
	}
	s.Audit(c, "deleted case %s, %q", c.PathValue("case"), title)
	return nil, nil
}
