// Command packaging builds windsnap's releases: for each processor, a static program in a
// Debian package, in an archive, and in an unsigned package for upgrades over the link. It needs only Go. Run it from the repository's root:
//
//	go run ./packaging -version 1.0.0
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func main() {
	version := flag.String("version", "", "the release, such as 1.0.0 (default: the changelog's first)")
	arches := flag.String("arch", "amd64,arm64", "the processors")
	out := flag.String("out", "dist", "the `folder` to write to")
	flag.Parse()
	if err := release(strings.TrimPrefix(*version, "v"), strings.Split(*arches, ","), *out); err != nil {
		fmt.Fprintln(os.Stderr, "packaging:", err)
		os.Exit(1)
	}
}

func release(version string, arches []string, out string) error {
	shared, err := sharedFiles()
	if err != nil {
		return fmt.Errorf("run this from the repository's root: %w", err)
	}
	if version == "" {
		if version, err = latestRelease(); err != nil {
			return err
		}
	}
	if !signed.IsRelease(version) {
		return fmt.Errorf("a version is a number such as 1.0.0 or 1.0.0-rc1, and not %q", version)
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	var sums strings.Builder
	for _, arch := range arches {
		if arch != "amd64" && arch != "arm64" {
			return fmt.Errorf("-arch takes amd64 and arm64, and not %q", arch)
		}
		program, err := build(arch, version)
		if err != nil {
			return err
		}
		licences, err := notices(arch)
		if err != nil {
			return err
		}
		packages, err := pack(version, arch, append(slices.Clone(shared), file{"usr/bin/windsnap", 0o755, program}, file{noticesPath, 0o644, licences}))
		if err != nil {
			return err
		}
		upgrade, err := signed.Pack(signed.Manifest{Release: version, Processor: "linux/" + arch, Formats: records.Release}, program)
		if err != nil {
			return err
		}
		packages[fmt.Sprintf("windsnap-%s-linux-%s.upgrade", version, arch)] = upgrade.Bytes()
		for _, name := range slices.Sorted(maps.Keys(packages)) {
			if err := os.WriteFile(filepath.Join(out, name), packages[name], 0o644); err != nil {
				return err
			}
			fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(packages[name]), name)
			fmt.Println(filepath.Join(out, name))
		}
	}
	return os.WriteFile(filepath.Join(out, "SHA256SUMS"), []byte(sums.String()), 0o644)
}

// goFor runs the go command for a release's processor, and returns what it prints.
func goFor(arch string, args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s for %s: %w", args[0], arch, err)
	}
	return strings.TrimSpace(string(out)), nil
}

// build returns the program.
func build(arch, version string) ([]byte, error) {
	dir, err := os.MkdirTemp("", "windsnap-build-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "windsnap")
	flags := "-ldflags=-s -w -X github.com/windsnap/windsnap/internal/base/version.release=" + version
	if _, err := goFor(arch, "build", "-trimpath", "-o", path, flags, "./cmd/windsnap"); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// latestRelease returns the number in the changelog's first heading.
func latestRelease() (string, error) {
	text, err := os.ReadFile("CHANGELOG.md")
	_, rest, _ := strings.Cut(string(text), "\n## ")
	heading, _, _ := strings.Cut(rest, "\n")
	number, _, _ := strings.Cut(heading, " ")
	return number, err
}

// sameFolder mends the links between files that are all installed in one folder.
var sameFolder = strings.NewReplacer("](docs/", "](", "](../CHANGELOG.md", "](CHANGELOG.md", "](../internal/catalog/reference.csv", "](reference.csv")

// sharedFiles reads what is installed beside the program.
func sharedFiles() (files []file, err error) {
	if _, err := os.Stat("packaging/files"); err != nil {
		return nil, err
	}
	for _, place := range [][2]string{
		{"packaging/files/*.service", "usr/lib/systemd/system/"},
		{"docs/*.*", "usr/share/doc/windsnap/"},
		{"README.md", "usr/share/doc/windsnap/"},
		{"CHANGELOG.md", "usr/share/doc/windsnap/"},
		{"internal/catalog/reference.csv", "usr/share/doc/windsnap/"},
		{"LICEN[CS]E*", "usr/share/doc/windsnap/"},
	} {
		paths, _ := filepath.Glob(place[0]) // The patterns are valid.
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			if filepath.Ext(path) == ".md" {
				data = []byte(sameFolder.Replace(string(data)))
			}
			files = append(files, file{place[1] + filepath.Base(path), 0o644, data})
		}
	}
	return files, nil
}
