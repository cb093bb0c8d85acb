package main

import (
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestDefaultVersionIsTheChangelogs(t *testing.T) {
	t.Chdir("..")
	if version := must.Get(latestRelease()); !regexp.MustCompile(`^\d+\.\d+\.\d+$`).MatchString(version) {
		t.Errorf("the version is %q", version)
	}
}

func TestInstalledManualLinksToItself(t *testing.T) {
	t.Chdir("..")
	installed := map[string][]byte{}
	for _, f := range must.Get(sharedFiles()) {
		installed[path.Base(f.name)] = f.data
	}
	for _, name := range []string{"README.md", "CHANGELOG.md", "reference.csv", "openapi.json"} {
		if installed[name] == nil {
			t.Errorf("%s is not installed", name)
		}
	}
	link := regexp.MustCompile(`\]\(([^)#]+)`)
	for name, data := range installed {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, match := range link.FindAllStringSubmatch(string(data), -1) {
			target := match[1]
			// The journal and other folders' READMEs stay in the repository, and share some names with the manual.
			isInstalled := installed[path.Base(target)] != nil && path.Base(target) != "README.md"
			if isInstalled && installed[target] == nil && !strings.Contains(target, "journal/") {
				t.Errorf("%s links to %s, which is installed beside it", name, target)
			}
		}
	}
}
