package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// layers reads the table of packages in the architecture page, and returns each one's row.
func layers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Packages\n")
	rows := map[string]int{}
	for row, cells := range regexp.MustCompile(`(?m)^\|[^|]*\|([^|]*)\|`).FindAllStringSubmatch(section, -1) {
		for _, name := range regexp.MustCompile("`([a-z]+)`").FindAllStringSubmatch(cells[1], -1) {
			rows[name[1]] = row
		}
	}
	return rows
}

// top returns the name under which the table has one of our packages.
func top(path string) (name string, ours bool) {
	path, ours = strings.CutPrefix(path, "github.com/windsnap/windsnap/")
	name, _, _ = strings.Cut(strings.TrimPrefix(path, "internal/"), "/")
	return name, ours
}

func TestImportsPointDown(t *testing.T) {
	list := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./api/...", "./client/...", "./internal/...")
	list.Dir, list.Stderr = "../..", t.Output()
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	rows, seen := layers(t), map[string]bool{}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		name, _ := top(paths[0])
		if seen[name] = true; rows[name] == 0 {
			t.Errorf("docs/architecture.md lacks %s", name)
		}
		if strings.HasSuffix(paths[0], name+"test") { // What a package lends to others' tests.
			continue
		}
		pure := slices.Contains([]string{"cut", "farm", "stage", "picture"}, name)
		for _, path := range paths[1:] {
			other, ours := top(path)
			if ours && rows[other] < rows[name] {
				t.Errorf("%s imports %s, which is above it in docs/architecture.md", paths[0], path)
			}
			if pure && (slices.Contains([]string{"os", "net", "durable", "wire"}, other) || strings.HasSuffix(path, "/vfs")) {
				t.Errorf("%s is to do no I/O, and imports %s", paths[0], path)
			}
		}
	}
	for name := range rows {
		if !seen[name] {
			t.Errorf("docs/architecture.md lists %s, which is gone", name)
		}
	}
}
