package cli_test

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/cli"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func (sh *shell) setLink(up bool) {
	sh.backend.With(func(s *webtest.State) {
		s.Fleet.HQ, s.Fleet.Farms = make([]records.EdgeHealth, 1), []model.Farm{{ID: 1, LinkUp: up}}
	})
}

func TestTheLatestAlertIsSaidToBeOnlyTheLatestHere(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,"+hot, "Added")
	sh.setLink(false)
	sh.run("snapshot,status,latest", "error: there has been no alert yet", "no link to farm 1")
	sh.backend.Put(webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 1)...)
	sh.run("snapshot,status,latest", "no link to farm 1")
}

func TestASnapshotsStatusNamesNoWithdrawnAlertAsIfItStood(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,"+hot, "Added")
	both := webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 2)
	both[1].Time = both[0].Time + 1
	both[0].Standing = records.Withdrawn
	sh.backend.Put(both...)
	sh.run("snapshot,status,s1", "; 1 withdrawn", "First     "+both[1].ID().String())
	both[1].Standing = records.Withdrawn
	sh.backend.Put(both...)
	sh.run("snapshot,status,s1", "; all withdrawn")
}

func TestWatchSaysWhenAFarmsLinkGoesAndComes(t *testing.T) {
	sh := newShell(t)
	sh.setLink(false)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	said, notes := io.Pipe()
	root := &cobra.Command{Use: "windsnap"}
	root.AddCommand(cli.Commands()...)
	root.SetArgs([]string{"alerts", "watch"})
	root.SetErr(notes)
	go func() { notes.CloseWithError(root.ExecuteContext(ctx)) }()

	var links []string
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if strings.Contains(lines.Text(), "link to farm 1") {
			links = append(links, lines.Text())
			sh.setLink(true)
		}
		if len(links) == 2 {
			stop()
		}
	}
	stop()
	if len(links) != 2 || !strings.Contains(links[0], "no link") || !strings.Contains(links[1], "is back") {
		t.Errorf("it said %q", links)
	}
}
