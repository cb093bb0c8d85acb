package main

import (
	"os"
	"os/exec"
	"path"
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
		for _, name := range regexp.MustCompile("`([a-z/]+)`").FindAllStringSubmatch(cells[1], -1) {
			rows[name[1]] = row
		}
	}
	return rows
}

// listed returns the name under which the table has one of our packages: its own, or the nearest folder's above it.
func listed(rows map[string]int, importPath string) (name string, ours bool) {
	name, ours = strings.CutPrefix(importPath, "github.com/windsnap/windsnap/")
	if !ours {
		return importPath, false
	}
	name = strings.TrimPrefix(name, "internal/")
	for rows[name] == 0 && strings.Contains(name, "/") {
		name = path.Dir(name)
	}
	return name, true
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
		name, _ := listed(rows, paths[0])
		if seen[name] = true; rows[name] == 0 {
			t.Errorf("docs/architecture.md lacks %s", name)
		}
		if strings.HasSuffix(paths[0], "test") { // What a package lends to others' tests.
			continue
		}
		pure := slices.Contains([]string{"edge/cut", "edge/state", "snapshot/assemble"}, name) || strings.HasSuffix(paths[0], "/rule/stage")
		for _, imported := range paths[1:] {
			other, ours := listed(rows, imported)
			if ours && rows[other] < rows[name] {
				t.Errorf("%s imports %s, which is above it in docs/architecture.md", paths[0], imported)
			}
			if pure && slices.Contains([]string{"os", "net", "durable", "mtls", "vfs"}, path.Base(imported)) {
				t.Errorf("%s is to do no I/O, and imports %s", paths[0], imported)
			}
		}
	}
	for name := range rows {
		if !seen[name] {
			t.Errorf("docs/architecture.md lists %s, which is gone", name)
		}
	}
}
