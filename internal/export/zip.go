package export

import (
	"archive/zip"
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"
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

// archive writes bundles as a zip, and lists their files in the manifest.
type archive struct {
	*zip.Writer
	manifest *Manifest
}

func newArchive(w io.Writer, m *Manifest) archive { return archive{zip.NewWriter(w), m} }

func (a archive) add(b *bundle) error {
	const zipVersion = 20 // The first with deflate and folders.
	for _, e := range b.entries {
		h := &zip.FileHeader{
			Name: e.Name, Method: e.method, CRC32: e.crc, CreatorVersion: zipVersion, ReaderVersion: zipVersion,
			CompressedSize64: uint64(len(e.body)), UncompressedSize64: uint64(e.Size),
		}
		h.SetModTime(a.manifest.alert().Time.UTC()) //nolint:staticcheck // CreateRaw ignores Modified.
		w, err := a.CreateRaw(h)
		if err != nil {
			return err
		}
		if _, err := w.Write(e.body); err != nil {
			return err
		}
		a.manifest.Files = append(a.manifest.Files, e.File)
	}
	return nil
}
