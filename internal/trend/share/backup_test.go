package share

import (
	"context"
	"maps"
	"net"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
)

type pipe struct{ net.Conn }

func (pipe) Peer() trust.Identity { return trust.Identity{} }

func TestABackupIsMendedAndFollowsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hq, disk := filled(t), memdisk.New()
		backUp := func(addrs ...string) error {
			return Backup(t.Context(), func(ctx context.Context, addr string) (net.Conn, error) {
				if err := map[string]error{"old": mtls.ErrRefused, "down": net.ErrClosed}[addr]; err != nil {
					return nil, err
				}
				near, far := net.Pipe()
				go Serve(ctx, hq.Store, pipe{far})
				return pipe{near}, nil
			}, addrs, disk, "/backup")
		}
		if backUp("down") == nil || backUp("old") != nil || backUp("down", "hq") != nil {
			t.Error("a backup must fail just if no machine answers")
		}
		files, _ := disk.Files("/backup")
		must.Do(disk.Flip(files[len(files)-1], 0.99))
		must.Do(hq.DropBefore(t.Context(), farm, today()-3*trend.Day))
		must.Do(backUp("hq"))
		must.Do(Restore(t.Context(), disk, "/backup", "/"))
		if !maps.Equal(newMachine(disk).read(t, 1), hq.read(t, 1)) {
			t.Error("the restored trends differ")
		}
	})
}
