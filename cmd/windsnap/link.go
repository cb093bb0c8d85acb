package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/link"
)

func init() {
	var (
		c                    = link.Standard()
		mbps, topMbps        float64
		lossPercent          float64
		udp, tcp, namespaces []string
		control              string
		seed                 uint64
	)
	cmd := &cobra.Command{
		Use:     "link",
		Short:   "Stand in for a farm's satellite link",
		Example: "  windsnap link --udp 127.0.0.1:7401=127.0.0.1:7301 --control 127.0.0.1:7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(udp)+len(tcp)+len(namespaces) == 0 {
				return errors.New("give --udp, --tcp or --namespaces, so that the link has something to carry")
			}
			c.Bits, c.Handovers.TopBits, c.Loss = mbps*1e6, topMbps*1e6, lossPercent/100
			l, err := link.New(c, seed)
			if err != nil {
				return err
			}
			defer l.Close()
			out := cmd.OutOrStdout()
			if err := startRelays(out, udp, l.RelayUDP, "UDP, packet by packet"); err != nil {
				return err
			}
			if err := startRelays(out, tcp, l.RelayTCP, "TCP, at byte level (no loss; not for measurements)"); err != nil {
				return err
			}
			if err := startTunnel(out, l, namespaces); err != nil {
				return err
			}
			addr, err := l.ServeControl(control)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "%g Mbps, %v round trip, %g%% loss. Control: http://%s/v1/conditions\n", mbps, c.RoundTrip, lossPercent, addr)
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&udp, "udp", nil, "relay UDP packet by packet, as `LISTEN=TARGET`; may be repeated")
	flags.StringArrayVar(&tcp, "tcp", nil, "relay TCP at byte level, as `LISTEN=TARGET`; may be repeated")
	flags.StringSliceVar(&namespaces, "namespaces", nil, "join two network namespaces, `FARM,HQ`, packet by packet (needs root)")
	flags.StringVar(&control, "control", "127.0.0.1:0", "loopback `address` of the control API")
	flags.Float64Var(&mbps, "mbps", c.Bits/1e6, "rate in each direction, headers included")
	flags.DurationVar(&c.RoundTrip, "round-trip", c.RoundTrip, "delay there and back")
	flags.Float64Var(&lossPercent, "loss-percent", c.Loss*100, "packets lost at random in each direction")
	flags.IntVar(&c.QueueBytes, "queue-bytes", c.QueueBytes, "size of the modem's queue")
	flags.DurationVar(&c.Jitter, "reorder", 0, "delay each packet by up to this much more, at random")
	flags.DurationVar(&c.Handovers.Every, "handover-every", 0, "move to another satellite this often")
	flags.DurationVar(&c.Handovers.For, "handover", 0, "how long each handover loses everything")
	flags.Float64Var(&topMbps, "top-mbps", 0, "each handover draws a rate from --mbps up to this")
	flags.DurationVar(&c.Handovers.TopRoundTrip, "top-round-trip", 0, "each handover draws a delay from --round-trip up to this")
	flags.Uint64Var(&seed, "seed", 1, "fixes which packets are lost, and what handovers draw")
	root.AddCommand(cmd)
}

func startRelays(out io.Writer, pairs []string, relay func(listen, target string) (net.Addr, error), label string) error {
	for _, pair := range pairs {
		listen, target, ok := strings.Cut(pair, "=")
		if !ok {
			return fmt.Errorf("write the relay %q as LISTEN=TARGET, such as 127.0.0.1:7401=127.0.0.1:7301", pair)
		}
		addr, err := relay(listen, target)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%s -> %s: %s\n", addr, target, label)
	}
	return nil
}

func startTunnel(out io.Writer, l *link.Link, namespaces []string) error {
	if len(namespaces) == 0 {
		return nil
	}
	if len(namespaces) != 2 {
		return errors.New("give --namespaces two names: the farm's, then headquarters'")
	}
	if _, _, err := l.Tunnel(namespaces[0], namespaces[1]); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s in %s -> %s in %s: all IP traffic, packet by packet\n", link.FarmIP, namespaces[0], link.HQIP, namespaces[1])
	return nil
}
