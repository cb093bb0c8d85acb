package hq

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/web"
)

func TestAMachineThatCannotStartOnAFullDiskSaysSoAndWaits(t *testing.T) {
	disk, listener := memdisk.New(), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	disk.SetFree(0)
	ended := make(chan error, 1)
	go func() {
		defer listener.Close()
		ended <- runWithRoom(t.Context(), web.Options{FS: disk, Listener: listener, Log: slog.New(slog.DiscardHandler)}, func() error {
			if must.Get(disk.GetDiskUsage("")).AvailBytes == 0 {
				return fmt.Errorf("open the index: %w", syscall.ENOSPC)
			}
			return nil
		})
	}()
	answer, err := http.Get("http://" + listener.Addr().String() + api.Prefix + "/alerts")
	must.Do(err)
	defer answer.Body.Close()
	if said := string(must.Get(io.ReadAll(answer.Body))); answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(said, "disk is full") {
		t.Errorf("it answers %d, %s", answer.StatusCode, said)
	}
	disk.SetFree(memdisk.Capacity)
	if err := <-ended; err != nil {
		t.Errorf("with room, it ends with %v", err)
	}
}
