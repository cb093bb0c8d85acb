package cases

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// uploadWithin lets a file come over a slow office line.
	uploadWithin = 15 * time.Minute
	maxNameBytes = 200
)

var windowsDevice = regexp.MustCompile(`(?i)^(con|prn|aux|nul|(com|lpt)[0-9]) *(\.|$)`)

// checkName refuses one that would not unpack as it is, on any system, or that could pass for another.
func checkName(name string) error {
	isOdd := func(r rune) bool { return !unicode.IsGraphic(r) || strings.ContainsRune(`/\:*?"<>|`, r) }
	switch {
	case name == "" || len(name) > maxNameBytes:
		return serve.BadRequest("a file needs a name of up to %d bytes", maxNameBytes)
	case strings.ContainsFunc(name, isOdd) || strings.Trim(name, ". ") != name:
		return serve.BadRequest(`rename the file %q: a name has none of / \ : * ? " < > |, no invisible character, and no dot or space at either end`, name)
	case windowsDevice.MatchString(name):
		return serve.BadRequest("rename the file %q: Windows keeps that name for a device", name)
	}
	return nil
}

func indexOf(k *model.Case, name string) int {
	return slices.IndexFunc(k.Files, func(f model.CaseFile) bool { return strings.EqualFold(f.Name, name) })
}

func noFile(c *serve.Call) error {
	return serve.NotFound("case %s has no file %q", c.PathValue("case"), c.PathValue("name"))
}

func tooLarge(format string, args ...any) error {
	return serve.Refusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, format, args...)
}

// admit says why a case can't take a file, or returns the same one if it has that already.
func admit(k *model.Case, file model.CaseFile) (*model.CaseFile, error) {
	if i := indexOf(k, file.Name); i >= 0 && k.Files[i].SHA256 == file.SHA256 {
		return &k.Files[i], nil
	} else if i >= 0 {
		return nil, serve.Conflict("the case has another file called %q: remove that, or rename this one", k.Files[i].Name)
	}
	size := file.Size
	for _, f := range k.Files {
		size += f.Size
	}
	if len(k.Files) >= api.MaxCaseFiles || size > api.MaxCaseFileBytes {
		return nil, tooLarge("a case takes at most %d files, of %d MB together", api.MaxCaseFiles, api.MaxCaseFileBytes/1_000_000)
	}
	return nil, nil
}

func readAttachment(c *serve.Call) (given api.Attachment, err error) {
	limit := int64(base64.StdEncoding.EncodedLen(api.MaxFileBytes)) + 4096
	_ = http.NewResponseController(c.W).SetReadDeadline(time.Now().Add(uploadWithin)) // Only one without a connection has none.
	if c.ContentLength <= limit {
		err = c.ReadUpTo(limit, &given)
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeTooLarge || c.ContentLength > limit || len(given.Data) > api.MaxFileBytes {
		return given, tooLarge("a file may have at most %d MB", api.MaxFileBytes/1_000_000)
	} else if err != nil {
		return given, err
	}
	return given, checkName(given.Name)
}

// shares is the memory that each account's files hold.
type shares struct {
	mu   sync.Mutex
	held map[string]int64
}

// add returns the account's new share.
func (s *shares) add(account string, bytes int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[account] += bytes; s.held[account] == 0 {
		delete(s.held, account)
	}
	return s.held[account]
}

// enter counts a request among the downloads, and sets memory aside for it. One account gets half at most.
func (s *Server) enter(c *serve.Call, bytes int64) (func(), error) {
	done, err := s.Downloading.Enter(c)
	if err != nil {
		return nil, err
	}
	leave := func() {
		s.shares.add(c.Who.Name, -bytes)
		done()
	}
	if s.shares.add(c.Who.Name, bytes) > serve.MaxDecoded/2 || !s.Decoded.TryAcquire(bytes) {
		leave()
		return nil, serve.TooMany("long downloads and files")
	}
	return func() {
		s.Decoded.Release(bytes)
		leave()
	}, nil
}

// Attach adds a file, and answers with its api.CaseFile.
func (s *Server) Attach(c *serve.Call) error {
	if err := c.Params().Done(); err != nil {
		return err
	}
	k, err := s.find(c)
	if err != nil {
		return err
	}
	leave, err := s.enter(c, 4*api.MaxFileBytes) // As it is sent, while that grows, and decoded.
	if err != nil {
		return err
	}
	defer leave()
	given, err := readAttachment(c)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(given.Data)
	file := model.CaseFile{Name: given.Name, Size: int64(len(given.Data)), SHA256: hex.EncodeToString(sum[:]), By: c.Who.Name, At: sample.Now()}
	if same, err := admit(k, file); err != nil {
		return err
	} else if same != nil {
		return s.Send(c, "application/json", serve.MustJSON(same.Shown()))
	}
	if file.Number, err = s.HQ.StoreFile(c.Context(), given.Data); err != nil {
		return err
	}
	if k, err = s.update(c, func(k *model.Case, _ sample.Time) error {
		same, err := admit(k, file)
		if same == nil {
			k.Files = append(k.Files, file)
		}
		return err
	}); err != nil {
		return err
	}
	s.Audit(c, "attached %q to case %s, with SHA-256 %s", file.Name, k.ID, file.SHA256)
	return s.Send(c, "application/json", serve.MustJSON(k.Files[indexOf(k, file.Name)].Shown()))
}

// Download sends a file so that no browser shows or runs it, whatever is in it.
func (s *Server) Download(c *serve.Call) error {
	if err := c.Params().Done(); err != nil {
		return err
	}
	k, err := s.find(c)
	if err != nil {
		return err
	}
	i := indexOf(k, c.PathValue("name"))
	if i < 0 {
		return noFile(c)
	}
	leave, err := s.enter(c, k.Files[i].Size)
	if err != nil {
		return err
	}
	defer leave()
	data, err := s.HQ.ReadFile(k.ID, k.Files[i])
	if err != nil {
		return err
	}
	h := c.W.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": k.Files[i].Name}))
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	h.Set("Content-Length", strconv.Itoa(len(data)))
	_, err = c.Write(data)
	return err
}

// Detach deletes a file.
func (s *Server) Detach(c *serve.Call) (any, error) {
	var file model.CaseFile
	k, err := s.update(c, func(k *model.Case, _ sample.Time) error {
		i := indexOf(k, c.PathValue("name"))
		if i < 0 {
			return noFile(c)
		}
		file = k.Files[i]
		k.Files = slices.Delete(k.Files, i, i+1)
		return nil
	})
	if err == nil {
		s.Audit(c, "removed %q from case %s, with SHA-256 %s", file.Name, k.ID, file.SHA256)
	}
	return nil, err
}
