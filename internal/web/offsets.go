package web

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// maxOffset is more than any clock is out whose samples an edge takes.
const maxOffset = 100 * 365 * 24 * sample.Hour

// turbineClocks is one turbine of this farm, and where its clocks are kept.
type turbineClocks struct {
	model.Timekeeper
	cat     *catalog.Catalog
	turbine int
}

func (s *Server) turbineClocks(c *serve.Call) (turbineClocks, error) {
	keeper, ok := s.Backend.(model.Timekeeper)
	if !ok || s.HQ != nil {
		return turbineClocks{}, serve.Conflict("a turbine's offsets are kept at its farm: use the address of one of that farm's edges")
	}
	config, err := s.Config()
	if err != nil {
		return turbineClocks{}, err
	}
	turbine, err := serve.TypedTurbine(config.Catalog.Names(), s.Farm, c.PathValue("turbine"))
	if err != nil {
		return turbineClocks{}, err
	}
	return turbineClocks{keeper, config.Catalog, turbine.ID}, nil
}

func (t turbineClocks) offsets() []api.Offset {
	offsets := []api.Offset{}
	for _, clock := range t.Clocks(t.turbine) {
		offset := api.Offset{Offset: int64(clock.Offset), From: api.Time(clock.From), Set: api.Time(clock.At), By: clock.By}
		for _, sensor := range clock.Sensors {
			kind, index := sensor.Split()
			if int(kind) < len(t.cat.Kinds) {
				offset.Sensors = append(offset.Sensors, t.cat.Kinds[kind].SensorName(index))
			}
		}
		offsets = append(offsets, offset)
	}
	return offsets
}

func (s *Server) listOffsets(c *serve.Call) (any, error) {
	t, err := s.turbineClocks(c)
	if err != nil {
		return nil, err
	}
	return t.offsets(), nil
}

func (s *Server) setOffset(c *serve.Call) (any, error) {
	t, err := s.turbineClocks(c)
	if err != nil {
		return nil, err
	}
	var request api.OffsetRequest
	if err := c.Read(&request); err != nil {
		return nil, err
	}
	if request.Offset == nil || *request.Offset > int64(maxOffset) || *request.Offset < -int64(maxOffset) {
		return nil, serve.BadRequest("give offset_ns, of no more than 100 years")
	}
	clock := records.AdminClock(t.Clocks(t.turbine), t.turbine, sample.Time(*request.Offset), c.Who.Name, sample.Now())
	clock.Mends = !request.FromNow
	if text := c.Header.Get(api.SeenHeader); text != "" {
		var seen api.Time
		if text != api.NoOffset && seen.UnmarshalText([]byte(text)) != nil {
			return nil, serve.BadRequest("%s must be the time at which the last admin's offset was set, or %s", api.SeenHeader, api.NoOffset)
		}
		clock.Replaces = new(sample.Time(seen))
	}
	if err := t.SetClock(c.Context(), clock); err != nil {
		return nil, err
	}
	clocks := t.Clocks(t.turbine)
	taken := slices.ContainsFunc(clocks, func(other records.Clock) bool { return other.At == clock.At && other.By == clock.By })
	// The same offset by the same admin is this request's own, through another machine.
	switch last := records.LastAdminClock(clocks); {
	case taken:
		s.Audit(c, "set the offset of turbine %d to %s", t.turbine, time.Duration(clock.Offset))
	case last.Offset != clock.Offset || last.By != clock.By:
		return nil, serve.Conflict("turbine %d's offset has been set meanwhile: look at that first", t.turbine)
	}
	return t.offsets(), nil
}
