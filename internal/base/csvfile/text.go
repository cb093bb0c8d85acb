package csvfile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decode undoes gzip and UTF-16, and drops a byte-order mark.
func decode(in io.Reader) (io.Reader, error) {
	r := bufio.NewReader(in)
	if start, _ := r.Peek(2); string(start) == "\x1f\x8b" {
		unzipped, err := gzip.NewReader(r)
		if err != nil {
			return nil, fmt.Errorf("the file is compressed, and damaged: %w", err)
		}
		r = bufio.NewReader(unzipped)
	}
	start, err := r.Peek(4)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if s := string(start); s == "PK\x03\x04" || s == "\xd0\xcf\x11\xe0" {
		return nil, errors.New("this is a workbook or a zip file: save the sheet as CSV")
	}
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop)), nil
}

// legible reads what is not UTF-8 as Windows-1252, which Excel and Notepad write by default.
func legible(s string) string {
	if !utf8.ValidString(s) {
		s, _ = charmap.Windows1252.NewDecoder().String(s)
	}
	return s
}

var errNotText = errors.New("this is not a text file, or it is UTF-16 with no byte-order mark: save it as UTF-8")

// ReadText reads a whole text file of up to limit bytes, in any encoding that Open accepts.
func ReadText(in io.Reader, limit int) (string, error) {
	r, err := decode(in)
	if err != nil {
		return "", err
	}
	b, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	switch {
	case err != nil:
		return "", err
	case len(b) > limit:
		return "", fmt.Errorf("the file is longer than the limit of %d bytes", limit)
	case bytes.IndexByte(b, 0) >= 0:
		return "", errNotText
	}
	return strings.TrimSuffix(legible(string(b)), "\x1a"), nil
}

// rowGuard keeps one row from filling memory, and turns lone CRs into line ends.
type rowGuard struct {
	io.Reader
	sinceRow int
	crOnly   bool
}

var errLongRow = fmt.Errorf("the row is longer than the limit of %d MB: is a quote left open?", MaxRow>>20)

func (g *rowGuard) Read(p []byte) (int, error) {
	if g.sinceRow > MaxRow {
		return 0, errLongRow
	}
	n, err := g.Reader.Read(p)
	g.sinceRow += n
	for i := 0; g.crOnly && i < n; i++ {
		if p[i] == '\r' {
			p[i] = '\n'
		}
	}
	return n, err
}
