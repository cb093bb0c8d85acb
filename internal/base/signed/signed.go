// Package signed is the format of an upgrade package: one program, compressed, behind a head that its owner signs.
//
//	windsnap upgrade package 1
//	{"release":"0.7.0","processor":"linux/amd64",...}    the Manifest
//	ed25519:KEY SIGNATURE                                 or "unsigned"
//	the program, under zstd
//
// The manifest has digests of the rest, so a Head alone shows whether a package may run, before any of it is fetched.
// Every error says in plain words why a package is refused.
package signed

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/mod/semver"
)

const (
	title    = "windsnap upgrade package "
	magic    = title + "1\n"
	unsigned = "unsigned"

	// MaxSize bounds a package, and maxProgram what it unpacks to.
	MaxSize    = 128 << 20
	maxProgram = 1 << 30
	maxLine    = 4 << 10
	// PartSize is the unit in which a body is stored and sent.
	PartSize = 256 << 10
)

// ErrDamaged is for bytes that are not those which were packed.
var ErrDamaged = errors.New("the package is damaged")

// Manifest is what is signed.
type Manifest struct {
	Release   string `json:"release"`
	Processor string `json:"processor"` // As "linux/amd64".
	// Formats is the latest generation of stored and sent records that the program knows.
	Formats int `json:"formats"`
	// These are the sizes and SHA-256 digests of the body, and of the program in it.
	Size        int64  `json:"size"`
	Sum         string `json:"sum"`
	ProgramSize int64  `json:"program_size"`
	ProgramSum  string `json:"program_sum"`
}

// Parts returns how many the body has.
func (m Manifest) Parts() int { return int((m.Size + PartSize - 1) / PartSize) }

// Head is a package's second and third lines.
type Head struct{ Manifest, Signature string }

// Package is a whole file.
type Package struct {
	Head
	Body []byte
}

// Sum returns a digest as a Manifest has it.
func Sum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// IsRelease reports whether a text is a release's number, such as 0.7.0 or 0.7.0-rc1+site.
func IsRelease(text string) bool {
	return semver.Canonical("v"+text)+semver.Build("v"+text) == "v"+text
}

// Compare orders releases. A program that was built from a checkout comes before all.
func Compare(a, b string) int { return semver.Compare("v"+a, "v"+b) }

// Pack makes an unsigned package. It fills in the manifest's sizes and digests.
func Pack(m Manifest, program []byte) (Package, error) {
	zip, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return Package{}, err
	}
	body := zip.EncodeAll(program, nil)
	m.Size, m.Sum, m.ProgramSize, m.ProgramSum = int64(len(body)), Sum(body), int64(len(program)), Sum(program)
	line, err := json.Marshal(m)
	return Package{Head{string(line), unsigned}, body}, err
}

// Bytes returns the file.
func (p Package) Bytes() []byte {
	return append([]byte(magic+p.Manifest+"\n"+p.Signature+"\n"), p.Body...)
}

// Parse reads a file, and checks its body. It may be unsigned.
func Parse(file []byte) (Package, error) {
	rest, ok := bytes.CutPrefix(file, []byte(magic))
	switch {
	case !bytes.HasPrefix(file, []byte(title)):
		return Package{}, errors.New("that is not an upgrade package: take the file whose name ends in .upgrade")
	case !ok:
		return Package{}, errors.New("the package is damaged, or of a later format than this release reads")
	case len(file) > MaxSize:
		return Package{}, fmt.Errorf("the package is larger than %d MiB", MaxSize>>20)
	}
	lines := bytes.SplitN(rest, []byte("\n"), 3)
	if len(lines) < 3 || len(lines[0]) > maxLine || len(lines[1]) > maxLine {
		return Package{}, fmt.Errorf("%w: its head is cut short", ErrDamaged)
	}
	p := Package{Head{string(lines[0]), string(lines[1])}, lines[2]}
	m, err := p.Read()
	switch {
	case err != nil:
		return Package{}, err
	case int64(len(p.Body)) != m.Size:
		return Package{}, fmt.Errorf("%w: it has %d of its %d bytes", ErrDamaged, len(p.Body), m.Size)
	case Sum(p.Body) != m.Sum:
		return Package{}, fmt.Errorf("%w: its content does not match its checksum", ErrDamaged)
	}
	return p, nil
}

var (
	sumForm       = regexp.MustCompile(`^[0-9a-f]{64}$`)
	processorForm = regexp.MustCompile(`^[a-z0-9]+/[a-z0-9]+$`)
)

// Read returns the manifest, whoever has signed it. Its digests are safe as names of files.
func (h Head) Read() (m Manifest, _ error) {
	if json.Unmarshal([]byte(h.Manifest), &m) != nil || !IsRelease(m.Release) || !processorForm.MatchString(m.Processor) ||
		!sumForm.MatchString(m.Sum) || !sumForm.MatchString(m.ProgramSum) ||
		m.Size <= 0 || m.Size > MaxSize || m.ProgramSize <= 0 || m.ProgramSize > maxProgram {
		return Manifest{}, fmt.Errorf("%w: its head can't be read", ErrDamaged)
	}
	return m, nil
}

// Sign replaces the signature.
func (h *Head) Sign(key ed25519.PrivateKey) {
	h.Signature = PublicKey(key) + " " + base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte(magic+h.Manifest)))
}

// Signer checks the signature, and returns the public key that made it.
func (h Head) Signer() (string, error) {
	if h.Signature == unsigned {
		return "", errors.New(`the package is not signed: sign it with "windsnap upgrade sign"`)
	}
	text, signature, _ := strings.Cut(h.Signature, " ")
	key, keyErr := parsePublicKey(text)
	raw, err := base64.StdEncoding.Strict().DecodeString(signature)
	if keyErr != nil || err != nil || !ed25519.Verify(key, []byte(magic+h.Manifest), raw) {
		return "", fmt.Errorf("%w: its head does not match its signature", ErrDamaged)
	}
	return text, nil
}

// Machine is what decides whether a package may run somewhere.
type Machine struct {
	Release, Processor string
	Formats            int      // Those in which its data is stored.
	Keys               []string // That it trusts.
}

// Choose returns the one of a release's packages that the machine may run, or why there is none.
func (on Machine) Choose(heads []Head) (Manifest, error) {
	var processors []string
	for _, h := range heads {
		m, err := h.Read()
		if err != nil {
			return Manifest{}, err
		}
		if m.Processor == on.Processor {
			return m, on.admit(h, m)
		}
		processors = append(processors, m.Processor)
	}
	return Manifest{}, fmt.Errorf("the package is for %s, and the machine's processor is %s", strings.Join(processors, " and "), on.Processor)
}

func (on Machine) admit(h Head, m Manifest) error {
	signer, err := h.Signer()
	switch {
	case err != nil:
		return err
	case len(on.Keys) == 0:
		return errors.New("the machine trusts no key: add upgrade_keys to its settings file, at the site")
	case !slices.Contains(on.Keys, signer):
		return fmt.Errorf("the package is signed by %s, which is not among the machine's upgrade_keys", signer)
	case Compare(m.Release, on.Release) < 0:
		return fmt.Errorf("release %s is older than %s, which the machine runs", m.Release, on.Release)
	case m.Formats < on.Formats:
		return fmt.Errorf("release %s is older than the formats of the machine's data", m.Release)
	case m.Formats > on.Formats+1:
		return fmt.Errorf("release %s is too far ahead of the formats of the machine's data: go one release at a time, and make each final", m.Release)
	}
	return nil
}

// Unpack writes the program that is in a body. What it has written is good only if it returns nil.
func (m Manifest) Unpack(to io.Writer, body io.Reader) error {
	unzip, err := zstd.NewReader(body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return err
	}
	defer unzip.Close()
	return m.CheckProgram(io.TeeReader(unzip, to))
}

// CheckProgram reads a program to its end.
func (m Manifest) CheckProgram(program io.Reader) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, io.LimitReader(program, m.ProgramSize+1)); err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != m.ProgramSum {
		return fmt.Errorf("%w: its program does not match its checksum", ErrDamaged)
	}
	return nil
}
