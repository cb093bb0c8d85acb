package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Limits on what is read, far beyond any real export.
const (
	mostFileBytes    = 1 << 30
	mostTableSamples = 1 << 27
	mostTime         = api.Time(sample.Forever - sample.Hour)
)

// ErrNotExport says that a file is neither a zip nor a folder.
var ErrNotExport = errors.New("this is not an export, which is a zip file or the folder that one unpacks to")

// Export is an export of an alert or a snapshot that is open for reading.
type Export struct {
	Manifest
	*folder
	gaps gapIndex
}

// Open opens a zip, or a folder that one was unpacked to. The caller closes it.
func Open(name string) (*Export, error) {
	f, err := openPath(name)
	if err != nil {
		return nil, err
	}
	e, err := exportIn(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return e, nil
}

// OpenFS opens an export's files. They may lie one folder down, as after zipping them again.
func OpenFS(files fs.FS) (*Export, error) {
	f, err := openFolder(files)
	if err != nil {
		return nil, err
	}
	return exportIn(f)
}

func exportIn(f *folder) (*Export, error) {
	if f.isCase {
		return nil, errors.New("this is a case: unpack it, and name one of the folders in its folder alerts")
	}
	e := &Export{folder: f}
	err := json.Unmarshal(f.manifest, &e.Manifest)
	if e.Version > Version {
		return nil, fmt.Errorf("the export has version %d, and needs a later windsnap", e.Version)
	}
	if err == nil {
		err = e.wellFormed()
	}
	if err != nil {
		return nil, fmt.Errorf("%s can't be used: %w", manifestFile, err)
	}
	e.gaps = indexGaps(&e.Manifest)
	f.list(e.Files)
	return e, nil
}

func (m *Manifest) wellFormed() error {
	switch {
	case m.Version < 1 || views[m.Options.Format] == nil:
		return errors.New("it is not that of a windsnap export")
	case (m.Picture == nil) == (m.Snapshot == nil) || m.Picture == nil && len(m.Snapshot.Members) == 0:
		return errors.New("it describes neither one alert nor one snapshot")
	}
	for _, table := range m.Tables {
		room := mostTableSamples
		for _, s := range table.Streams {
			if room -= s.Samples; s.Samples < 0 || room < 0 || s.After < 0 || s.Through < s.After || s.Through > mostTime {
				return fmt.Errorf("the span or the number of samples of %s is impossible", s.ID)
			}
		}
		if len(table.Streams) == 0 || table.Hz < 0 {
			return fmt.Errorf("the table %q is impossible", table.Name)
		}
	}
	return nil
}

func (e *Export) sheet(table *Table) (*sheet, error) {
	data, err := e.read(table.exactFile())
	if err != nil {
		return nil, err
	}
	s := newSheet(&e.Manifest, table, e.gaps)
	if err := readParquet(data, s); err != nil {
		return nil, fmt.Errorf("%s: %w", table.exactFile(), err)
	}
	return s, nil
}

// Catalog returns the fleet's catalogue, which has every raw stream of the export.
func (e *Export) Catalog() (*catalog.Catalog, error) {
	data, err := e.read(catalogFile)
	if err != nil {
		return nil, err
	}
	cat := &catalog.Catalog{}
	if err = json.Unmarshal(data, cat); err == nil {
		err = cat.ValidateJoined()
	}
	if err != nil {
		return nil, fmt.Errorf("%s can't be used: %w", catalogFile, err)
	}
	for _, table := range e.Tables {
		for _, s := range table.Streams {
			if !known(cat, s.ID.Farm, keyOf(s.ID.Key)) || s.ID.Step == 0 && s.ID.Sensor == 0 || int(keyOf(s.ID.Key).Kind) != s.ID.Kind {
				return nil, fmt.Errorf("%s has no stream %s", catalogFile, s.ID)
			}
		}
	}
	return cat, nil
}

func known(cat *catalog.Catalog, farm int, key plan.Key) bool {
	if key.Sensor == 0 {
		return cat.Farm(farm) != nil
	}
	return cat.Has(cat.Farm(farm).Turbine(key.Turbine), key.Kind) && key.Sensor > 0 && key.Sensor <= cat.Kinds[key.Kind].Count
}

// recovered turns a panic into an error. It is for code that trusts its input, such as
// the stages and the Parquet library, when that input comes from a file.
func recovered(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it is malformed (%v)", cause)
	}
}
