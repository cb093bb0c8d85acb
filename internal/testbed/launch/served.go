package launch

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/testbed/controller"
)

// catalog returns the fleet's. If the edges read the turbines, it says where the generators serve them.
func (l *Layout) catalog() (*catalog.Catalog, error) {
	cat := l.Fleet.Catalog()
	if !l.Fleet.Wiring.IsRead() {
		return cat, nil
	}
	for _, n := range l.Find(Generator, 0) {
		first, last := l.turbines(n)
		c := controller.Controller{Wiring: l.Fleet.Wiring, Folder: l.Path(n, dataDir)}
		if err := c.Declare(cat, cat.Farm(n.Farm).Turbines[first-1:last], n.Ingest.Dial); err != nil {
			return nil, err
		}
	}
	return cat, nil
}
