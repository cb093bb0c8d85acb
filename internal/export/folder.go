package export

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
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
	"runtime"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/fair"
)

// folder is some files and the manifest that lists them, zipped or not.
type folder struct {
	// Sum is the manifest's SHA-256, which stands for the whole export.
	Sum string

	manifest []byte
	isCase   bool
	files    fs.FS
	beside   []string          // What lies beside the folder, if that was found one down.
	zip      *io.SectionReader // Nil if it is unpacked.
	closer   io.Closer
	listed   map[string]File
}

func openPath(name string) (*folder, error) {
	if filepath.Base(name) == manifestFile {
		name = filepath.Dir(name)
	}
	info, err := os.Stat(name)
	switch {
	case err != nil:
		return nil, cmp.Or(errors.Unwrap(err), err) // The caller gives the name.
	case info.IsDir():
		return openFolder(os.DirFS(name))
	case !info.Mode().IsRegular(): // Looking into a pipe would use it up.
		return nil, ErrNotExport
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	f, err := openZip(file, info.Size())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.closer = file
	return f, nil
}

func openZip(file io.ReaderAt, size int64) (*folder, error) {
	start := make([]byte, 4)
	if _, err := file.ReadAt(start, 0); err != nil || string(start) != "PK\x03\x04" {
		return nil, ErrNotExport
	}
	z, err := zip.NewReader(file, size)
	if err != nil {
		return nil, errors.New("the zip file is cut short or damaged: download it again")
	}
	f, err := openFolder(z)
	if err == nil {
		f.zip = io.NewSectionReader(file, 0, size)
	}
	return f, err
}

func openFolder(files fs.FS) (*folder, error) {
	f := &folder{files: files}
	if _, err := fs.Stat(files, manifestFile); err != nil {
		found, _ := fs.Glob(files, "*/"+manifestFile) // The patterns are well formed.
		if len(found) != 1 {
			return nil, fmt.Errorf("it has no %s, so it is not an export; if it is a workbook, save the sheet as CSV", manifestFile)
		}
		all, _ := fs.Glob(files, "*")
		f.beside = slices.DeleteFunc(all, func(name string) bool { return name == path.Dir(found[0]) })
		if f.files, err = fs.Sub(files, path.Dir(found[0])); err != nil {
			return nil, err
		}
	}
	var data bytes.Buffer
	found, err := f.copy(&data, manifestFile, mostFileBytes)
	if err != nil {
		return nil, fmt.Errorf("%s can't be used: %w", manifestFile, err)
	}
	var kind struct {
		Case int `json:"windsnap_case"`
	}
	_ = json.Unmarshal(data.Bytes(), &kind) // Whoever reads the rest says what is wrong with it.
	f.Sum, f.manifest, f.isCase = found.SHA256, data.Bytes(), kind.Case != 0
	return f, nil
}

func (f *folder) list(files []File) {
	f.listed = map[string]File{}
	for _, file := range files {
		f.listed[file.Name] = file
	}
}

// Close closes the zip.
func (f *folder) Close() error {
	if f.closer == nil {
		return nil
	}
	return f.closer.Close()
}

// copy reads at most one byte more than limit.
func (f *folder) copy(to io.Writer, name string, limit int64) (File, error) {
	file, err := f.files.Open(name)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	sum := sha256.New()
	n, err := io.Copy(io.MultiWriter(to, sum), io.LimitReader(file, limit+1))
	return File{name, n, hex.EncodeToString(sum.Sum(nil))}, err
}

// check copies a file, and fails unless it is the one that the manifest lists.
func (f *folder) check(to io.Writer, name string) error {
	want, ok := f.listed[name]
	if !ok {
		return fmt.Errorf("the manifest has no checksum for %s", name)
	}
	switch got, err := f.copy(to, name, want.Size); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is missing", name)
	case err != nil:
		return fmt.Errorf("%s is damaged: %w", name, err)
	case got != want:
		return fmt.Errorf("%s has changed since it was exported: its checksum is not the manifest's", name)
	}
	return nil
}

func (f *folder) read(name string) ([]byte, error) {
	if f.listed[name].Size > mostFileBytes {
		return nil, fmt.Errorf("%s is larger than any export's", name)
	}
	var data bytes.Buffer
	err := f.check(&data, name)
	return data.Bytes(), err
}

// checkFiles reports those that are missing or changed, and whether none is.
func (f *folder) checkFiles(ctx context.Context, r *Report, files []File) (areWhole bool, err error) {
	before := len(r.Problems)
	check := func(i int) (error, error) { return f.check(io.Discard, files[i].Name), nil }
	err = inOrder(ctx, fair.Alone(runtime.GOMAXPROCS(0)), len(files), check, func(err error) error {
		if err != nil {
			r.problem("%s", err)
		}
		return nil
	})
	if areWhole = err == nil && len(r.Problems) == before; !areWhole {
		r.note("The samples were not checked, since files are damaged.")
	}
	return areWhole, err
}

// isAmongData reports whether a file lies in a folder of samples or trends, or in that of an alert which a case doesn't have.
func (f *folder) isAmongData(name string) bool {
	top, rest, nested := strings.Cut(name, "/")
	if alert, _, isInFolder := strings.Cut(rest, "/"); isInFolder && strings.EqualFold(top+"/", alertsFolder) {
		_, isListed := f.listed[alertsFolder+alert+"/"+manifestFile]
		return !isListed
	}
	return nested && slices.Contains([]string{CSV, Parquet, COMTRADE, "trends"}, strings.ToLower(top))
}

// findStrangers looks for files that the manifest doesn't list. One among the data would be read
// with it. One beside the manifest is somebody's own work, which only a strict check refuses.
func (f *folder) findStrangers(r *Report, strict bool) {
	err := fs.WalkDir(f.files, ".", func(name string, d fs.DirEntry, err error) error {
		if _, listed := f.listed[name]; err != nil || d.IsDir() || listed || name == manifestFile || name == signatureFile || !strict && strings.HasPrefix(path.Base(name), ".") {
			return err
		}
		if strict || f.isAmongData(name) {
			r.problem("%s is not in the manifest", name)
		} else {
			r.note("%s is not part of the export.", name)
		}
		return nil
	})
	if err != nil {
		r.problem("the files can't be listed: %s", err)
	}
	for i := 0; strict && i < len(f.beside); i++ {
		r.problem("%s lies beside the export's folder, and is not in the manifest", f.beside[i])
	}
}
