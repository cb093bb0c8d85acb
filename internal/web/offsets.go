package web

import (
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// maxOffset is more than any clock is out whose samples an edge takes.
const maxOffset = 100 * 365 * 24 * sample.Hour

// turbineClocks is one turbine of this farm, and where its clocks are kept.
type turbineClocks struct {
	Timekeeper
	cat     *catalog.Catalog
	turbine int
}

func (s *Server) turbineClocks(c *call) (turbineClocks, error) {
	keeper, ok := s.Backend.(Timekeeper)
	if !ok || s.hq != nil {
		return turbineClocks{}, conflict("a turbine's offsets are kept at its farm: use the address of one of that farm's edges")
	}
	config, err := s.config()
	if err != nil {
		return turbineClocks{}, err
	}
	turbine, err := typedTurbine(config.Catalog.Names(), s.Farm, c.PathValue("turbine"))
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

func (s *Server) listOffsets(c *call) (any, error) {
	t, err := s.turbineClocks(c)
	if err != nil {
		return nil, err
	}
	return t.offsets(), nil
}

func (s *Server) setOffset(c *call) (any, error) {
	t, err := s.turbineClocks(c)
	if err != nil {
		return nil, err
	}
	var request struct {
		Offset *sample.Time `json:"offset_ns,string"`
	}
	if err := c.read(&request); err != nil {
		return nil, err
	}
	if request.Offset == nil || *request.Offset > maxOffset || *request.Offset < -maxOffset {
		return nil, badRequest("give offset_ns, of no more than 100 years")
	}
	clock := records.AdminClock(t.Clocks(t.turbine), t.turbine, *request.Offset, c.who.Name, sample.Now())
	if err := t.SetClock(c.Context(), clock); err != nil {
		return nil, err
	}
	s.audit(c, "set the offset of turbine %d to %s", t.turbine, time.Duration(clock.Offset))
	return t.offsets(), nil
}
