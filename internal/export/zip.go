package export

import (
	"archive/zip"
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"hash/crc32"
	"io"
	"time"

	"github.com/klauspost/compress/flate"

	"github.com/windsnap/windsnap/api"
)

// bundle is some files, compressed and summed in memory so that workers can do that
// side by side. Writing to one never fails.
type bundle struct {
	sumsOnly bool
	entries  []entry
}

type entry struct {
	File
	method uint16
	crc    uint32
	body   []byte
}

type counter struct{ n *int64 }

func (c counter) Write(p []byte) (int, error) {
	*c.n += int64(len(p))
	return len(p), nil
}

// text adds a file that is worth compressing.
func (b *bundle) text(name string, write func(io.Writer)) { b.add(name, zip.Deflate, write) }

func (b *bundle) add(name string, method uint16, write func(io.Writer)) {
	e := entry{File: File{Name: name}, method: method}
	var body bytes.Buffer
	var into io.Writer = &body
	var deflate *flate.Writer
	if b.sumsOnly {
		into = io.Discard
	} else if method == zip.Deflate {
		deflate, _ = flate.NewWriter(&body, 2) // It refuses only a level that doesn't exist.
		into = deflate
	}
	sum, crc := sha256.New(), crc32.NewIEEE()
	w := bufio.NewWriterSize(io.MultiWriter(into, sum, crc, counter{&e.Size}), 64<<10)
	write(w)
	if _ = w.Flush(); deflate != nil {
		_ = deflate.Close()
	}
	e.SHA256, e.crc, e.body = hex.EncodeToString(sum.Sum(nil)), crc.Sum32(), body.Bytes()
	b.entries = append(b.entries, e)
}

// archive writes bundles as a zip, and lists their files for a manifest.
type archive struct {
	zip   *zip.Writer
	out   *summer
	date  time.Time
	files *[]File
	// An archive that is a folder of another has that, and its own name with a slash.
	parent *archive
	prefix string
}

func newArchive(w io.Writer, date api.Time, files *[]File) *archive {
	out := &summer{out: w, sum: sha256.New()}
	return &archive{zip: zip.NewWriter(out), out: out, date: date.UTC(), files: files}
}

// folder returns an archive whose files are listed by its own manifest too.
func (a *archive) folder(name string, files *[]File) *archive {
	return &archive{zip: a.zip, date: a.date, files: files, parent: a, prefix: name + "/"}
}

func (a *archive) add(b *bundle) error {
	const zipVersion = 20 // The first with deflate and folders.
	const utf8Names = 0x800
	for _, e := range b.entries {
		if *a.files = append(*a.files, e.File); a.parent != nil {
			e.Name = a.prefix + e.Name
			*a.parent.files = append(*a.parent.files, e.File)
		}
		h := &zip.FileHeader{
			Name: e.Name, Method: e.method, CRC32: e.crc, CreatorVersion: zipVersion, ReaderVersion: zipVersion, Flags: utf8Names,
			CompressedSize64: uint64(len(e.body)), UncompressedSize64: uint64(e.Size),
		}
		h.SetMode(0o644)     // That marks it as Unix's. unzip converts the names of one that is marked as MS-DOS's.
		h.SetModTime(a.date) //nolint:staticcheck // CreateRaw ignores Modified.
		w, err := a.zip.CreateRaw(h)
		if err != nil {
			return err
		}
		if _, err := w.Write(e.body); err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) addBytes(name string, data []byte) error {
	b := &bundle{}
	b.text(name, func(w io.Writer) { _, _ = w.Write(data) })
	return a.add(b)
}

// addJSON returns what it has written.
func (a *archive) addJSON(name string, v any) ([]byte, error) {
	data, err := json.MarshalIndent(v, "", "\t")
	if err != nil {
		return nil, err
	}
	data = append(data, '\n')
	return data, a.addBytes(name, data)
}
