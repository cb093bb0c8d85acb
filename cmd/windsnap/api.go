package main

import "github.com/windsnap/windsnap/internal/cli"

func init() { root.AddCommand(cli.Commands()...) }
