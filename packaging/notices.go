package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	noticesPath = "usr/share/doc/windsnap/third-party-licences.txt"
	// The pages' build collects these.
	pagesLicences = "internal/web/pages/dist/licences.txt"
)

var noticeName = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice|patents)([-_.][a-z0-9]+)?(\.txt|\.md)?$`)

// notices returns the licences of all that others wrote in the program: Go itself, the
// modules that are linked in, and what the pages bundle. It fails if one has no licence.
func notices(arch string) ([]byte, error) {
	list, err := goFor(arch, "list", "-deps", "-f",
		"{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}\t{{.Dir}}\t{{$.Dir}}{{end}}{{end}}", "./cmd/windsnap")
	if err != nil {
		return nil, err
	}
	toolchain, err := goFor(arch, "env", "GOVERSION", "GOROOT")
	if err != nil {
		return nil, err
	}
	version, goroot, _ := strings.Cut(toolchain, "\n")
	roots, folders := map[string]string{"Go " + version: goroot}, map[string][]string{}
	for line := range strings.Lines(list) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		module, root := fields[0], fields[1]
		roots[module] = root
		// A package that a module took from elsewhere keeps its own licence.
		for dir := fields[2]; len(dir) > len(root); dir = filepath.Dir(dir) {
			folders[module] = append(folders[module], dir)
		}
	}
	out := []byte("windsnap includes the following software, under these terms.\n")
	for _, module := range slices.Sorted(maps.Keys(roots)) {
		dirs, before := append(folders[module], roots[module]), len(out)
		slices.Sort(dirs)
		for _, dir := range slices.Compact(dirs) {
			if out, err = appendNotices(out, module, roots[module], dir); err != nil {
				return nil, err
			}
		}
		if len(out) == before {
			return nil, fmt.Errorf("%s has no licence file in %s", module, roots[module])
		}
	}
	pages, err := os.ReadFile(pagesLicences)
	return append(append(out, '\n'), pages...), err
}

func appendNotices(out []byte, module, root, dir string) ([]byte, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDir() || !noticeName.MatchString(entry.Name()) || filepath.Ext(entry.Name()) == ".go" {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		out = fmt.Appendf(out, "\n== %s: %s\n\n%s\n", module, filepath.ToSlash(path[len(root)+1:]), strings.TrimSpace(string(text)))
	}
	return out, nil
}
