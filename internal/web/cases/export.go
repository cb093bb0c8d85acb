package cases

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/samples"
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/trends"
)

const (
	usualDays, maxDays = 30, 366
	day                = 24 * sample.Hour
	maxOthers          = 10_000
	// A turbine's trends are of all that its rules read, and of the other kinds that they save until there are so many sensors.
	mostTrendSensors = 64
)

// subject is one turbine that a case's alerts are about, as their catalogues had it. It may since have left the layout.
type subject struct {
	name        string
	rules       []int
	read, saved []pastKind
}

// pastKind is a kind as some version of the catalogue had it.
type pastKind struct {
	cat *catalog.Catalog
	id  sample.KindID
}

// Export writes a case as one signed zip.
func (s *Server) Export(c *serve.Call) error {
	p := c.Params()
	job := export.CaseJob{Options: samples.ExportOptionsOf(p, export.Formats()...), Full: *cmp.Or(p.Flag("full"), new(false)), By: c.Who.Name, At: api.Time(sample.Now())}
	reach := sample.Time(cmp.Or(p.Number("days", maxDays), usualDays)) * day
	since, _ := p.Period("since")
	_, until := p.Period("until")
	if err := p.Done(); err != nil {
		return err
	}
	k, err := s.find(c)
	if err != nil {
		return err
	}
	config, err := s.Config()
	if err != nil {
		return err
	}
	if job.Key, err = s.ExportKey(); err != nil {
		return err
	} else if job.Key == nil {
		return serve.Conflict("%s can't sign, since it lacks credentials/signer.pem: use another machine of headquarters, or copy that file from one", s.Node.Name)
	}
	leave, err := s.Exporting.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	job.Since, job.Until = api.Time(since), api.Time(until)
	if err := s.Compute(c, func() error {
		return s.gather(c, k, &job, config.Catalog, sample.Span{From: max(0, since-1), To: cmp.Or(until, sample.Forever)}, reach)
	}); err != nil {
		return err
	}
	job.Open = func(id string, use func(*export.Job) error) (leftOut string, err error) {
		var isBegun bool
		err = s.samples.WithExport(c, id, func(one *export.Job) error {
			isBegun = true
			return use(one)
		})
		switch {
		case isBegun:
		case errors.Is(err, model.ErrDeleted): // Its own words have the alert's review.
			return "retention has deleted it", nil
		case isAbsent(err) || errors.Is(err, model.ErrRefused):
			return err.Error(), nil
		}
		return "", err
	}
	job.ReadFile = func(i int) ([]byte, error) { return s.HQ.ReadFile(k.ID, k.Files[i]) }
	c.Attach("application/zip", job.Name())
	return job.Write(c.Context(), c)
}

// gather gives a job its alerts, and its turbines' past.
func (s *Server) gather(c *serve.Call, k *model.Case, job *export.CaseJob, cat *catalog.Catalog, within sample.Span, reach sample.Time) (err error) {
	var members []model.Alert
	if job.Case, members, err = s.detail(c, k, within, api.MaxCaseAlerts+1); err != nil {
		return err
	} else if len(members) > api.MaxCaseAlerts {
		return serve.BadRequest("one export has at most %s: choose some with since and until", api.Count(api.MaxCaseAlerts, "alert"))
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if farm := fleet.Farm(k.Farm); err != nil || len(members) == 0 {
		return err
	} else if !farm.IsHeard() {
		job.IsUnheard = true
	}
	from := trend.PeriodOf(max(0, min(members[0].Time, sample.Time(job.At))-reach))
	span := sample.Span{From: from.Start(), To: min(sample.Time(job.At), members[len(members)-1].Time+reach)}
	job.Span = serve.SpanOf(span)
	subjects, own := s.subjectsOf(members, cat), map[string]bool{}
	for _, a := range job.Case.Alerts {
		own[a.ID] = true
	}
	var others []model.Alert
	for _, id := range slices.Sorted(maps.Keys(subjects)) {
		found, err := s.Backend.Alerts(c.Context(), model.Query{Farm: k.Farm, Turbine: id, Since: span.From, Until: span.To, Limit: maxOthers + len(own) + 1})
		if err != nil {
			return err
		}
		others = (&model.Query{Limit: maxOthers + 1}).Select(slices.Values(slices.Concat(others, slices.DeleteFunc(found, func(a model.Alert) bool { return own[a.ID().String()] }))))
		q := store.Query{Farm: k.Farm, Turbines: []int{id}, From: from, To: trend.PeriodOf(span.To) + 1, Step: 1}
		job.Turbines = append(job.Turbines, export.CaseTurbine{
			ID: id, Name: subjects[id].name,
			Trends: func(visit func(kind *catalog.Kind, rows []api.TrendRow, isRead bool) error) error {
				return s.trendsOf(c, q, subjects[id], visit)
			},
			Watching: func() (all []export.Watching, err error) {
				for _, rule := range subjects[id].rules {
					if err := s.Compute(c, func() error {
						some, err := s.watching(c, q, rule, span)
						all = append(all, some...)
						return err
					}); err != nil {
						return nil, err
					}
				}
				return all, nil
			},
		})
	}
	job.Others, job.MoreOthers = s.alerts.AlertsOf(others[:min(len(others), maxOthers)]), len(others) > maxOthers
	return nil
}

func addOnce[T comparable](list *[]T, items ...T) {
	for _, item := range items {
		if !slices.Contains(*list, item) {
			*list = append(*list, item)
		}
	}
}

// subjectsOf returns them by turbine. An alert of a feeder or a farm is about all that it has read.
func (s *Server) subjectsOf(members []model.Alert, present *catalog.Catalog) map[int]*subject {
	subjects, catalogs := map[int]*subject{}, map[int]*catalog.Catalog{}
	for i := range members {
		a := &members[i]
		scope, err := s.Scope(a)
		if err != nil || len(scope.Parts) == 0 { // The export says why it has no samples either.
			continue
		}
		if catalogs[scope.Catalog.Version] == nil {
			catalogs[scope.Catalog.Version] = scope.Catalog.Foreseeing(present)
		}
		then := catalogs[scope.Catalog.Version]
		add := func(list *[]pastKind, kinds []sample.KindID) {
			for _, kind := range kinds {
				addOnce(list, pastKind{then, kind})
			}
		}
		turbines := []int{a.Key.Turbine}
		if a.ByHand != nil {
			turbines = scope.Parts[len(scope.Parts)-1].Turbines
		} else if a.Key.Turbine == 0 {
			turbines = scope.Parts[0].Turbines
		}
		for _, id := range turbines {
			if subjects[id] = cmp.Or(subjects[id], &subject{}); a.ByHand == nil {
				addOnce(&subjects[id].rules, a.Rule)
				add(&subjects[id].read, scope.Parts[0].Kinds)
			}
			if turbine := then.Farm(a.Farm).Turbine(id); turbine != nil {
				subjects[id].name = turbine.Name
			}
			for _, part := range scope.Parts {
				if part.Farm == a.Farm && slices.Contains(part.Turbines, id) {
					add(&subjects[id].saved, part.Kinds)
				}
			}
		}
	}
	return subjects
}

// trendsOf visits a turbine's, a kind at a time. A sensor comes once, as the first of the alerts' catalogues that has it names it.
// If an earlier one has had that name, its tag is added, or else the catalogue's version.
func (s *Server) trendsOf(c *serve.Call, q store.Query, of *subject, visit func(kind *catalog.Kind, rows []api.TrendRow, isRead bool) error) error {
	kinds, given, isTaken := slices.Clone(of.read), map[catalog.Sensor]bool{}, map[string]bool{}
	addOnce(&kinds, of.saved...)
	for i, past := range kinds {
		kind, formerIDs := &past.cat.Kinds[past.id], past.cat.Forerunners(past.cat.Farm(q.Farm).Turbine(q.Turbines[0]), past.id)
		q.Kind, q.Sensors = past.id, nil
		for sensor := range kind.Count {
			isGiven := func(former catalog.Forerunner) bool {
				return former.Places[sensor] >= 0 && given[catalog.Sensor{Kind: former.Kind, Index: former.Places[sensor]}]
			}
			if !given[catalog.Sensor{Kind: past.id, Index: sensor}] && !slices.ContainsFunc(formerIDs, isGiven) {
				q.Sensors = append(q.Sensors, sensor)
			}
		}
		if q.Sensors == nil || i >= len(of.read) && len(given)+len(q.Sensors) > mostTrendSensors {
			continue
		}
		renamed := map[string]string{}
		for _, sensor := range q.Sensors {
			name := kind.SensorName(sensor)
			if isTaken[name] {
				renamed[name] = fmt.Sprintf("%s (%s)", name, cmp.Or(kind.TagAt(sensor), fmt.Sprint("catalogue ", past.cat.Version)))
			}
			given[catalog.Sensor{Kind: past.id, Index: sensor}], isTaken[name] = true, true
		}
		rows, err := trends.Server{Core: s.Core}.OfKind(c, past.cat, q)
		for i := range rows {
			rows[i].Sensor = cmp.Or(renamed[rows[i].Sensor], rows[i].Sensor)
		}
		if err == nil {
			err = visit(kind, rows, i < len(of.read))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
