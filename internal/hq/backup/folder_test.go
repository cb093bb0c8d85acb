package backup

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend/share"
)

func TestAFolderThatLacksTrendsDoesNotPassForAWholeBackup(t *testing.T) {
	inMemory(t, 1, func(r *rig, _ *memory) {
		r.set("same")
		r.addTrends()
		host, disk := r.world.Host("trends:1", trust.Identity{Role: trust.HQ}), memdisk.New()
		backUp := func(trendsAt string) error {
			_, err := ToFolder(r.Context(), func(ctx context.Context, addr, service string) (net.Conn, error) {
				if service == share.Service {
					addr = trendsAt
				}
				if addr == "" {
					return nil, net.ErrClosed
				}
				return host.Dial(ctx, addr, service)
			}, []string{"10.0.0.0:1"}, disk, "/backup")
			return err
		}
		restore := func() error {
			_, err := Restore(r.Context(), disk, "/backup", time.Time{}, "/archive")
			return err
		}
		if backUp("") == nil {
			r.Error("a backup with no trends has succeeded")
		}
		if err := restore(); err == nil || !strings.Contains(err.Error(), "not a finished backup") {
			r.Fatalf("restoring a backup that was cut short: %v", err)
		}

		var serving sync.WaitGroup
		defer serving.Wait()
		defer host.Close()
		listener := host.Listen(share.Service)
		serving.Go(func() {
			mtls.Serve(r.Context(), listener, func(conn net.Conn) { share.Serve(r.Context(), r.machines[0].Trends, conn) })
		})
		must.Do(backUp("trends:1"))
		must.Do(disk.Remove("/backup/trends/7/1970-01-01.index"))
		if err := restore(); !errors.Is(err, archive.ErrDamaged) {
			r.Errorf("restoring a backup that lacks a file: %v", err)
		}
	})
}
