package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"embed"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

//go:embed files/postinst files/prerm files/install.sh
var scripts embed.FS

// stamp is every file's time, so that one commit always gives the same bytes.
var stamp = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

type file struct {
	name string
	mode int64
	data []byte
}

func script(name string) file {
	data, _ := scripts.ReadFile("files/" + name) // The compiler has checked that it is there.
	return file{name, 0o755, data}
}

const control = `Package: windsnap
Version: %s
Architecture: %s
Maintainer: The windsnap project
Installed-Size: %d
Depends: passwd
Section: net
Priority: optional
Description: alerts on wind-farm sensors, each saved with the minute around it
 One program for a farm's edge machines, headquarters and the command line.
`

// pack returns the Debian package and the archive, by file name.
func pack(version, arch string, files []file) (map[string][]byte, error) {
	var size int
	var sums bytes.Buffer
	for _, f := range files {
		size += len(f.data)
		fmt.Fprintf(&sums, "%x  %s\n", md5.Sum(f.data), f.name)
	}
	// To dpkg, "-" starts a revision, and "~" marks what comes before a release.
	about := fmt.Appendf(nil, control, strings.ReplaceAll(version, "-", "~"), arch, size/1024+1)
	head, headErr := tarball(".", []file{{"control", 0o644, about}, {"md5sums", 0o644, sums.Bytes()}, script("postinst"), script("prerm")})
	body, bodyErr := tarball(".", files)
	folder := fmt.Sprintf("windsnap-%s-linux-%s", version, arch)
	archive, err := tarball(folder, append(slices.Clone(files), script("install.sh"), script("postinst")))
	return map[string][]byte{
		fmt.Sprintf("windsnap_%s_%s.deb", version, arch): ar(file{"debian-binary", 0o644, []byte("2.0\n")}, file{"control.tar.gz", 0o644, head}, file{"data.tar.gz", 0o644, body}),
		folder + ".tar.gz": archive,
	}, errors.Join(headErr, bodyErr, err)
}

// tarball puts files under a folder, each after its own folders, which dpkg needs.
func tarball(root string, files []file) ([]byte, error) {
	var out bytes.Buffer
	zip := gzip.NewWriter(&out)
	w, made := tar.NewWriter(zip), map[string]bool{}
	write := func(kind byte, f file) error {
		header := &tar.Header{Typeflag: kind, Name: f.name, Mode: f.mode, Size: int64(len(f.data)), ModTime: stamp, Uname: "root", Gname: "root", Format: tar.FormatGNU}
		if err := w.WriteHeader(header); err != nil {
			return err
		}
		_, err := w.Write(f.data)
		return err
	}
	var err error
	for _, f := range files {
		f.name = root + "/" + f.name
		parent, _ := path.Split(f.name)
		folder := ""
		for part := range strings.SplitAfterSeq(parent, "/") {
			if folder += part; !made[folder] {
				made[folder], err = true, errors.Join(err, write(tar.TypeDir, file{name: folder, mode: 0o755}))
			}
		}
		err = errors.Join(err, write(tar.TypeReg, f))
	}
	err = errors.Join(err, w.Close(), zip.Close())
	return out.Bytes(), err
}

// ar writes the outer format of a Debian package, as deb(5) has it.
func ar(members ...file) []byte {
	out := []byte("!<arch>\n")
	for _, m := range members {
		out = append(fmt.Appendf(out, "%-16s%-12d%-6d%-6d%-8o%-10d`\n", m.name, stamp.Unix(), 0, 0, 0o100000|m.mode, len(m.data)), m.data...)
		if len(m.data)%2 == 1 {
			out = append(out, '\n')
		}
	}
	return out
}
