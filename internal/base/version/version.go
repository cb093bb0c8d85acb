// Package version says which release this program is.
package version

import "runtime/debug"

// release is set by the linker in a packaged program.
var release string

// String returns the release or, for a program built from a checkout, what Go recorded of that.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
