package export

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"strings"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// A signed export has two signatures by one key. That of the manifest, which has the checksums of all other files
// and of the signer's certificate, holds after unpacking. The zip's comment has that of all the bytes before it,
// so that no header can be changed to make another program unpack something else.
const (
	signerFile    = "signer.pem"
	signatureFile = "manifest.sig"
	commentLabel  = "windsnap signature "
	commentSize   = len(commentLabel) + 2*ed25519.SignatureSize
)

// zipMessage is what the comment signs. No manifest starts like it.
func zipMessage(sum hash.Hash) []byte { return sum.Sum([]byte("windsnap zip\n")) }

// summer sums what it passes on. While it has a tail, it keeps everything there.
type summer struct {
	out  io.Writer
	sum  hash.Hash
	tail *bytes.Buffer
}

func (s *summer) Write(p []byte) (int, error) {
	if s.tail != nil {
		return s.tail.Write(p)
	}
	s.sum.Write(p)
	return s.out.Write(p)
}

// finish writes a manifest, which must list a.files by then, and ends the zip. The key may be nil.
func (a *archive) finish(manifest any, key *trust.ExportKey) error {
	if key != nil {
		if err := a.addBytes(signerFile, key.Certificate); err != nil {
			return err
		}
	}
	text, err := a.addJSON(manifestFile, manifest)
	if err != nil {
		return err
	} else if key == nil {
		return a.zip.Close()
	}
	if err := errors.Join(a.addBytes(signatureFile, ed25519.Sign(key.Key, text)), a.zip.SetComment(strings.Repeat(" ", commentSize))); err != nil {
		return err
	}
	tail := &bytes.Buffer{}
	a.out.tail = tail
	if err := a.zip.Close(); err != nil {
		return err
	}
	tail.Truncate(tail.Len() - commentSize)
	a.out.sum.Write(tail.Bytes())
	fmt.Fprintf(tail, "%s%x", commentLabel, ed25519.Sign(key.Key, zipMessage(a.out.sum)))
	_, err = tail.WriteTo(a.out.out)
	return err
}

// checkOrigin reports whether the manifest, and any zip around it, are as a fleet's headquarters signed them.
func (f *folder) checkOrigin(r *Report, authority *x509.Certificate) {
	machine, err := f.signer(authority)
	if err != nil {
		r.problem("%s", err)
		return
	}
	r.SignedBy, r.Certificate = machine, trust.Fingerprint(authority)
}

func (f *folder) signer(authority *x509.Certificate) (string, error) {
	var signature bytes.Buffer
	if _, err := f.copy(&signature, signatureFile, ed25519.SignatureSize); errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("it is not signed: it has no %s. Only headquarters signs, from release 0.6.0 on", signatureFile)
	} else if err != nil {
		return "", fmt.Errorf("%s is damaged: %w", signatureFile, err)
	}
	text, err := f.read(signerFile)
	if err != nil {
		return "", err
	}
	cert, err := trust.ParseCertificate(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", signerFile, err)
	}
	machine, key, err := trust.ExportSigner(cert, authority)
	switch {
	case err != nil:
		return "", fmt.Errorf("the signature does not count: %w", err)
	case !ed25519.Verify(key, f.manifest, signature.Bytes()):
		return "", fmt.Errorf("%s is not the one that was signed", manifestFile)
	case f.zip != nil:
		return machine, checkZip(f.zip, key)
	}
	return machine, nil
}

func checkZip(file *io.SectionReader, key ed25519.PublicKey) error {
	sum, signed := sha256.New(), file.Size()-int64(commentSize)
	comment := make([]byte, commentSize)
	if _, err := file.ReadAt(comment, signed); err != nil {
		return err
	}
	if _, err := io.Copy(sum, io.NewSectionReader(file, 0, signed)); err != nil {
		return err
	}
	signature, _ := hex.DecodeString(string(comment[len(commentLabel):])) // What is not hexadecimal fails the comparison.
	if string(comment) != fmt.Sprintf("%s%x", commentLabel, signature) || !ed25519.Verify(key, zipMessage(sum), signature) {
		return errors.New("the zip's bytes are not those that were signed. If it was only packed again, unpack it and verify the folder")
	}
	return nil
}

func saySigned(w io.Writer, key *trust.ExportKey) {
	if key != nil {
		say(w, `It is signed. "windsnap verify --certificate fleet.pem" also proves that it is as headquarters made it. Have the owner give you that certificate separately.`)
	}
}
