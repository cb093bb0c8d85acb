package doctor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

const clockFix = "Set the clock, and have every machine follow the site's time server (NTP)."

// each runs a probe for all the addresses at once, and returns the results in order.
func each[T any](addrs []string, probe func(addr string) T) []T {
	results := make([]T, len(addrs))
	var work sync.WaitGroup
	for i, addr := range addrs {
		work.Go(func() { results[i] = probe(addr) })
	}
	work.Wait()
	return results
}

// group returns the machines of this one's farm, or of headquarters, as the service knows them.
func (d *doctor) group() []api.Machine {
	switch {
	case d.fleet == nil:
		return nil
	case d.machine.Role == trust.HQ:
		return d.fleet.HQ
	case len(d.fleet.Farms) > 0:
		return d.fleet.Farms[0].Edges
	}
	return nil
}

// fellows returns where the group's other machines listen, without those that have been retired.
func (d *doctor) fellows() map[string]string {
	addrs, members := map[string]string{}, d.group()
	maps.Copy(addrs, d.machine.Peers)
	for _, h := range d.holders {
		if h.Farm == d.machine.Farm && h.Address != "" {
			addrs[h.Name] = h.Address
		}
	}
	// The register has each address as it was at the joining, and the ledger as it is. If that list is damaged, the service says so.
	current, _ := enrol.Fellows(d.machine.Data)
	maps.Copy(addrs, current)
	maps.DeleteFunc(addrs, func(name, _ string) bool {
		return name == d.machine.Name || len(members) > 0 && !slices.ContainsFunc(members, func(m api.Machine) bool { return m.Name == name })
	})
	return addrs
}

func (d *doctor) peers() {
	fellows := d.fellows()
	names, reached := slices.Sorted(maps.Keys(fellows)), 0
	for i, err := range each(names, func(name string) error {
		// No machine has this service. A bare refusal shows that both certificates were accepted.
		_, err := mtls.DialTLS(d.ctx, d.creds, fellows[name], "doctor/1")
		return errors.Unwrap(err)
	}) {
		if err == mtls.ErrRefused { //nolint:errorlint // A wrapped one comes from a machine of another group.
			reached++
			continue
		}
		why := "no connection"
		if err != nil {
			why = err.Error()
		}
		d.found(Failure, "peers", `Run "windsnap doctor" on that machine, and open that TCP port between the two. If it is gone for good, replace or retire it.`,
			"can't reach %s at %s: %s", names[i], fellows[names[i]], why)
	}
	switch {
	case reached < len(names):
	case len(names) < 2 && d.fleet != nil:
		d.found(Warning, "peers", `Add machines with "windsnap join" until there are three.`, "with %s, the loss of one stops the rest", api.Count(len(names)+1, "machine"))
	case reached > 0:
		d.good("peers", "reached %s", api.Count(reached, "other machine"))
	}
}

func (d *doctor) registrars() []string {
	if d.machine.Role == trust.Edge {
		return d.machine.HQ
	}
	return append([]string{d.machine.Peers[d.machine.Name]}, slices.Sorted(maps.Values(d.fellows()))...)
}

// headquarters asks each registrar. It leaves the UDP port alone, where a new connection
// would take the place of the farm's own.
func (d *doctor) headquarters() {
	type answer struct {
		offset time.Duration
		err    error
	}
	addrs := d.registrars()
	if d.machine.Role == trust.HQ && d.fleet == nil {
		addrs = addrs[1:]
	}
	var worst time.Duration
	var answered int
	for _, a := range each(addrs, func(addr string) answer {
		ctx, cancel := context.WithTimeout(d.ctx, 2*callLimit)
		defer cancel()
		began := time.Now()
		status, err := enrol.NewClient(d.creds, addr).Status(ctx)
		// The call takes three round trips, and the clock was read half of one before its end.
		return answer{time.Since(status.Now.UTC()) - time.Since(began)/6, err}
	}) {
		switch _, refused := errors.AsType[*api.Error](a.err); {
		case refused:
			d.found(Failure, "certificate", rejoin, "headquarters refuses this machine: %s", a.err)
			return
		case errors.Is(a.err, enrol.ErrOtherFleet):
			d.found(Failure, "hq", "Correct that address in the settings.", "%s", a.err)
		case a.err != nil:
			d.found(Warning, "hq", "Check that this headquarters machine runs, and that firewalls let us out to its TCP port. Certificates renew through it.", "%s", a.err)
		default:
			if answered++; a.offset.Abs() > worst.Abs() {
				worst = a.offset
			}
		}
	}
	if d.hqAnswers = answered > 0; !d.hqAnswers {
		return
	}
	d.good("hq", "%d of %s answered", answered, api.Count(len(addrs), "machine"))
	d.clock(worst, time.Second, "this machine's clock is %v from headquarters'", worst.Round(10*time.Millisecond))
}

func (d *doctor) clock(offset, limit time.Duration, format string, args ...any) {
	switch {
	case offset.Abs() > 2*time.Second:
		d.found(Failure, "clock", clockFix, format, args...)
	case offset.Abs() > limit:
		d.found(Warning, "clock", clockFix, format, args...)
	default:
		d.good("clock", format, args...)
	}
}
