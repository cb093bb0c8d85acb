module github.com/windsnap/windsnap/experiments/transport

go 1.26.0

require (
	github.com/windsnap/windsnap v0.0.0
	golang.org/x/sys v0.51.0
)

require (
	github.com/klauspost/cpuid/v2 v2.4.0 // indirect
	github.com/klauspost/reedsolomon v1.14.2 // indirect
	github.com/vishvananda/netlink v1.3.1 // indirect
	github.com/vishvananda/netns v0.0.5 // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/net v0.63.0 // indirect
)

replace github.com/windsnap/windsnap => ../..
