package hq

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/web"
)

const (
	roomEvery = time.Second
	// roomToTry is how much must be free for another start to be worth trying.
	roomToTry = 1 << 20
	noRoom    = "its disk is full. Nothing is lost, and it starts by itself once some space is freed"
)

// runWithRoom calls run, and again whenever that has ended for want of room on the disk. Meanwhile the API says so.
func runWithRoom(ctx context.Context, o web.Options, run func() error) error {
	for ctx.Err() == nil {
		err := run()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		o.Log.Error("this machine can't start: "+noRoom, "error", err)
		standIn, err := web.Refuse(o, noRoom)
		if err != nil {
			return err
		}
		for chans.Sleep(ctx, roomEvery) {
			if usage, err := o.FS.GetDiskUsage(o.Node.Data); err != nil || usage.AvailBytes >= roomToTry {
				break
			}
		}
		if err := standIn.Close(); err != nil {
			return err
		}
	}
	return nil
}
