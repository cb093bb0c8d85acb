//go:build !unix

package install

func handOver(string) error { return nil }
