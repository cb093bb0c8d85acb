package export

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/windsnap/windsnap/api"
)

// Report is what Verify found. The export is sound if there are no Problems.
type Report struct {
	Subject  string `json:"subject"`
	State    string `json:"state"`
	Status   string `json:"status"` // State in plain words.
	Manifest string `json:"manifest_sha256"`
	// SignedBy is the headquarters machine whose signature holds under the certificate with that SHA-256.
	SignedBy    string `json:"signed_by,omitempty"`
	Certificate string `json:"certificate_sha256,omitempty"`

	Files      int `json:"files"`
	Streams    int `json:"streams"`
	Samples    int `json:"samples"`
	Recomputed int `json:"recomputed"` // Derived samples.
	Seals      int `json:"seals"`      // Steps that match the farm's own checksum.

	Notes    []string `json:"notes"` // Offsets, what could not be checked, and what is not part of the export.
	Problems []string `json:"problems"`
}

func (r *Report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

func (r *Report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// String gives the report for a terminal. It ends with the verdict.
func (r *Report) String() string {
	const mostShown = 20
	var b strings.Builder
	line := func(format string, args ...any) {
		// The text comes from a file, which must not be able to move the cursor or forge a line.
		b.WriteString(strings.Join(strings.FieldsFunc(fmt.Sprintf(format, args...), unicode.IsControl), " ") + "\n")
	}
	list := func(label string, items []string) {
		for _, item := range items[:min(len(items), mostShown)] {
			line("%-11s %s", label, item)
		}
		if len(items) > mostShown {
			line("%-11s and %s more, which --json lists", label, api.Count(len(items)-mostShown, ""))
		}
	}
	line("%s", r.Subject)
	line("Manifest    SHA-256 %s", r.Manifest)
	if len(r.Problems) > 0 {
		list("Note", r.Notes)
		list("Problem", r.Problems)
		line("FAILED: %s.", api.Count(len(r.Problems), "problem"))
		return b.String()
	}
	if r.Certificate == "" {
		line("Origin      NOT CHECKED. Without --certificate this proves no origin: anybody could have made or changed these files.")
	} else {
		line("Origin      signed by headquarters (%s) of the fleet whose certificate has SHA-256 %s", r.SignedBy, r.Certificate)
	}
	line("Checksums   %s as exported", api.Count(r.Files, "file"))
	line("Contiguity  %s in %s, with no undeclared gap", api.Count(r.Samples, "sample"), api.Count(r.Streams, "stream"))
	line("Causes      %s recomputed bit for bit; %s matched", api.Count(r.Recomputed, "derived sample"), api.Count(r.Seals, "seal"))
	list("Note", r.Notes)
	line("Verified. %s", r.Status)
	return b.String()
}
