package archive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Standing is what a machine says of its own copy, when it is asked.
type Standing struct {
	ledger.Member
	// Works says that it answered, and had caught up with the others.
	Works bool
	// Lacks says in plain words why its copy can't be taken for whole. It is empty if it can.
	Lacks string
	// Peer is whose certificate answered. It is zero for the machine that asks.
	Peer trust.Identity
}

// selfReport answers request.Standing.
type selfReport struct {
	Name  string
	Works bool
	Lacks string
}

// Standings asks every machine, this one too, whether it has all that was written before the call.
func (a *Archive) Standings(ctx context.Context) []Standing {
	ctx, cancel := context.WithTimeout(ctx, silence/2)
	defer cancel()
	members := a.Members()
	all := make([]Standing, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { all[i] = a.standingOf(ctx, member) })
	}
	asking.Wait()
	return all
}

// AwaitApplied returns once a machine has applied all that was written before the call, or has failed to answer.
func (a *Archive) AwaitApplied(ctx context.Context, member ledger.Member) {
	ctx, cancel := context.WithTimeout(ctx, silence/2)
	defer cancel()
	a.standingOf(ctx, member)
}

// Retired reports whether this machine knows that it has been taken out of headquarters.
func (a *Archive) Retired() bool { return a.group.Retired() }

func (a *Archive) standingOf(ctx context.Context, member ledger.Member) Standing {
	if member.Name == a.cfg.Name {
		own := a.reportSelf(ctx)
		return Standing{Member: member, Works: own.Works, Lacks: own.Lacks}
	}
	conn, err := a.peers.dial(ctx, member.Addr)
	if err != nil {
		return Standing{Member: member}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	report, err := askStanding(conn, member.Name)
	if err != nil || report.Name != member.Name {
		return Standing{Member: member}
	}
	return Standing{Member: member, Works: report.Works, Lacks: report.Lacks, Peer: mtls.Peer(conn)}
}

func askStanding(conn net.Conn, name string) (report selfReport, err error) {
	// An earlier release takes this for a read of nothing.
	if err := mtls.WriteFrame(conn, records.Marshal(request{Standing: true, Read: &place{}})); err != nil {
		return report, err
	}
	frame, err := mtls.ReadFrame(conn, nil, 1<<10)
	if err != nil {
		return report, err
	}
	if len(frame) == 0 {
		return selfReport{Name: name, Works: true, Lacks: "runs an earlier release, which can't say whether it has every sample"}, nil
	}
	return report, records.Unmarshal(frame, &report)
}

// reportSelf looks at the disk, since the caretaker may not have yet.
func (a *Archive) reportSelf(ctx context.Context) selfReport {
	report := selfReport{Name: a.cfg.Name}
	var rows map[packID]packRow
	if errors.Join(a.Barrier(ctx), a.read(func(db *pebble.DB) (err error) { rows, err = readPackRows(db); return err })) != nil {
		return report
	}
	report.Works = true
	damaged := false
	a.locked(func() {
		for id := range a.suspects {
			damaged = damaged || rows[id].Live > 0
		}
	})
	if missing := a.packs.missing(rows); missing > 0 {
		report.Lacks = fmt.Sprintf("has yet to copy %d MB of samples", megabytes(missing))
	} else if damaged {
		report.Lacks = "has no good copy of some samples"
	}
	return report
}

// megabytes rounds up.
func megabytes(bytes int64) int64 { return (bytes + 1<<20 - 1) >> 20 }
