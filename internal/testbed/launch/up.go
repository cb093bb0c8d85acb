package launch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Up runs one host's part of a layout until ctx ends or a node stops by itself. It says
// on out how to reach the cluster, and takes commands from console, if that is not nil.
func Up(ctx context.Context, l *Layout, host string, console io.Reader, out io.Writer) error {
	program, err := os.Executable()
	if err != nil {
		l.Release()
		return err
	}
	c, err := Start(ctx, l, program, host)
	if err != nil {
		return err
	}
	defer c.Stop()
	fmt.Fprintf(out, "Starting %d processes in %s\n", len(c.nodes), l.Dir)
	if err = c.bringUp(out); err == nil {
		if console != nil {
			go c.converse(console, out)
		}
		<-c.ctx.Done()
		err = context.Cause(c.ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *Cluster) bringUp(out io.Writer) error {
	// The host of the first headquarters machine speaks for the cluster.
	hq := c.Find(HQ, 0)
	if !slices.Contains(c.nodes, hq[0]) {
		return c.StartGenerators()
	}
	generate := func(context.Context) error { return c.StartGenerators() }
	// Other hosts come and go, so this one waits for none of their edges.
	steps := []func(context.Context) error{generate, c.LoadCatalog, c.DeclareTwins}
	if len(c.Fleet.Place) == 0 {
		// The generators of a kept run start afresh, and don't send all the time since.
		forget := func(context.Context) error { return os.RemoveAll(filepath.Join(c.Dir, startFile)) }
		steps = []func(context.Context) error{c.LoadCatalog, c.DeclareTwins, c.AwaitConfig, forget, generate, c.AwaitData}
	}
	for _, step := range steps {
		if err := step(c.ctx); err != nil {
			return err
		}
	}
	api, err := c.API(hq...)
	if err != nil {
		return err
	}
	defer api.Close()
	link, err := api.SignInLink(c.ctx, "/")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "\n  %-14s%s\n", "headquarters", hq[0].URL())
	for farm := 1; farm <= c.Fleet.Farms; farm++ {
		fmt.Fprintf(out, "  farm %-9d%s\n", farm, c.Find(Edge, farm)[0].URL())
	}
	p := c.Profile(hq...)
	quote := func(s string) string { return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'" }
	fmt.Fprintf(out, "\nSign in once with\n\n  %s\n\nFor the other commands\n\n  export WINDSNAP_URL=%s WINDSNAP_TOKEN_FILE=%s WINDSNAP_CA=%s\n\nReady. Ctrl-C stops everything.\n",
		link, quote(strings.Join(p.Addresses, ",")), quote(p.TokenFile), quote(p.CAFile))
	return nil
}

func (c *Cluster) converse(console io.Reader, out io.Writer) {
	fmt.Fprintf(out, "Type %s.\n", Commands)
	for lines := bufio.NewScanner(console); lines.Scan(); {
		if err := c.Do(lines.Text()); err != nil {
			fmt.Fprintln(out, "Not done:", err)
		} else {
			fmt.Fprintln(out, "Done.")
		}
	}
}
