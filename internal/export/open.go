package export

import (
	"archive/zip"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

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

// Export is an export that is open for reading.
type Export struct {
	Manifest
	// Sum is the manifest's SHA-256, which stands for the whole export.
	Sum string

	files  fs.FS
	closer io.Closer
	listed map[string]File
	gaps   gapIndex
}

// Open opens a zip, or a folder that one was unpacked to. The caller closes it.
func Open(name string) (*Export, error) {
	if filepath.Base(name) == manifestFile {
		name = filepath.Dir(name)
	}
	info, err := os.Stat(name)
	switch {
	case err != nil:
		return nil, cmp.Or(errors.Unwrap(err), err) // The caller gives the name.
	case info.IsDir():
		return OpenFS(os.DirFS(name))
	case !info.Mode().IsRegular(): // Looking into a pipe would use it up.
		return nil, ErrNotExport
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	e, err := openZip(f, info.Size())
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	e.closer = f
	return e, nil
}

func openZip(f io.ReaderAt, size int64) (*Export, error) {
	start := make([]byte, 4)
	if _, err := f.ReadAt(start, 0); err != nil || string(start) != "PK\x03\x04" {
		return nil, ErrNotExport
	}
	z, err := zip.NewReader(f, size)
	if err != nil {
		return nil, errors.New("the zip file is cut short or damaged: download it again")
	}
	return OpenFS(z)
}

// OpenFS opens an export's files. They may lie one folder down, as after zipping them again.
func OpenFS(files fs.FS) (_ *Export, err error) {
	if _, err := fs.Stat(files, manifestFile); err != nil {
		found, _ := fs.Glob(files, "*/"+manifestFile) // The pattern is well formed.
		if len(found) != 1 {
			return nil, fmt.Errorf("it has no %s, so it is not an export; if it is a workbook, save the sheet as CSV", manifestFile)
		}
		if files, err = fs.Sub(files, path.Dir(found[0])); err != nil {
			return nil, err
		}
	}
	e := &Export{files: files, listed: map[string]File{}}
	var data bytes.Buffer
	found, err := e.copy(&data, manifestFile, mostFileBytes)
	if err == nil {
		err = json.Unmarshal(data.Bytes(), &e.Manifest)
	}
	if e.Version > Version {
		return nil, fmt.Errorf("the export has version %d, and needs a later windsnap", e.Version)
	}
	if err == nil {
		err = e.wellFormed()
	}
	if err != nil {
		return nil, fmt.Errorf("%s can't be used: %w", manifestFile, err)
	}
	e.Sum, e.gaps = found.SHA256, indexGaps(&e.Manifest)
	for _, f := range e.Files {
		e.listed[f.Name] = f
	}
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

// Close closes the zip.
func (e *Export) Close() error {
	if e.closer == nil {
		return nil
	}
	return e.closer.Close()
}

// copy reads at most one byte more than limit.
func (e *Export) copy(to io.Writer, name string, limit int64) (File, error) {
	f, err := e.files.Open(name)
	if err != nil {
		return File{}, err
	}
	defer f.Close()
	sum := sha256.New()
	n, err := io.Copy(io.MultiWriter(to, sum), io.LimitReader(f, limit+1))
	return File{name, n, hex.EncodeToString(sum.Sum(nil))}, err
}

// check copies a file, and fails unless it is the one that the manifest lists.
func (e *Export) check(to io.Writer, name string) error {
	want, ok := e.listed[name]
	if !ok {
		return fmt.Errorf("the manifest has no checksum for %s", name)
	}
	switch got, err := e.copy(to, name, want.Size); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is missing", name)
	case err != nil:
		return fmt.Errorf("%s is damaged: %w", name, err)
	case got != want:
		return fmt.Errorf("%s has changed since it was exported: its checksum is not the manifest's", name)
	}
	return nil
}

func (e *Export) read(name string) ([]byte, error) {
	if e.listed[name].Size > mostFileBytes {
		return nil, fmt.Errorf("%s is larger than any export's", name)
	}
	var data bytes.Buffer
	err := e.check(&data, name)
	return data.Bytes(), err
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
