package rollout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

var key, _, _ = signed.NewKey()

func pack(release, processor string) signed.Package {
	p := must.Get(signed.Pack(signed.Manifest{Release: release, Processor: processor, Formats: records.Release}, []byte(release+processor)))
	p.Sign(key)
	return p
}

// hq has seven farms of one edge, which run 0.6.0, and a package of 0.6.1.
type hq struct {
	*testing.T
	index.Reader
	*Desk
	stored     map[string][]byte
	links      map[int]bool
	restoredAt sample.Time
}

func (h *hq) Get(key []byte) ([]byte, bool, error) {
	value, found := h.stored[string(key)]
	return value, found, nil
}

func (h *hq) update(_ context.Context, build func(*archive.Batch) error) error {
	var b archive.Batch
	if err := build(&b); err != nil {
		return err
	}
	for _, r := range b.Clear {
		maps.DeleteFunc(h.stored, func(key string, _ []byte) bool { return string(r.From) <= key && key < string(r.To) })
	}
	for _, pair := range b.Set {
		h.stored[string(pair.Key)] = pair.Value
	}
	return nil
}

func atHQ(t *testing.T, story func(*hq)) {
	file := pack("0.6.1", "linux/amd64").Bytes()
	synctest.Test(t, func(t *testing.T) {
		h := &hq{T: t, stored: map[string][]byte{}, links: map[int]bool{}}
		h.Desk = &Desk{
			Index: h, Update: h.update, Farms: func() map[int]bool { return h.links }, RestoredAt: func() sample.Time { return h.restoredAt }, Log: slog.New(slog.DiscardHandler),
		}
		for farm := 1; farm <= 7; farm++ {
			h.links[farm] = true
			h.hear(farm, "0.6.0", "")
		}
		must.Get(h.AddPackage(t.Context(), file))
		story(h)
	})
}

func (h *hq) do(err error) {
	if h.Helper(); err != nil {
		h.Fatal(err)
	}
}

func (h *hq) refuses(want string, err error) {
	if h.Helper(); !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), want) {
		h.Errorf("%v, want a refusal with %q", err, want)
	}
}

func second[T any](_ T, err error) error { return err }

func (h *hq) hear(farm int, release, failure string) {
	e := records.EdgeProgram{Name: "edge1", Machine: signed.Machine{Release: release, Processor: "linux/amd64", Formats: records.Release, Keys: []string{signed.PublicKey(key)}}}
	order := must.Get(h.Order(farm))
	if e.Failed, e.Failure = order.ID, failure; release != "0.6.0" {
		e.Kept, e.From = "0.6.0", order.ID
	}
	h.do(h.Note(h.Context(), farm, &records.Programs{Edges: []records.EdgeProgram{e}}))
	h.do(h.Advance(h.Context()))
}

func (h *hq) start(release string, stages ...[]int) error {
	return h.Start(h.Context(), api.UpgradeRequest{Release: release, Stages: stages, TrialSeconds: new(60), PauseSeconds: new(600)}, "ann")
}

// after lets some time pass, and checks each farm's goal.
func (h *hq) after(wait time.Duration, want string) {
	h.Helper()
	time.Sleep(wait)
	h.do(h.Advance(h.Context()))
	var goals []string
	for farm := 1; farm <= 7; farm++ {
		goals = append(goals, string(must.Get(h.Order(farm)).Goal))
	}
	if got := strings.TrimRight(strings.Join(goals, ","), ","); got != want {
		h.Fatalf("the goals are %q, want %q", got, want)
	}
}

func TestAStageWaitsForTheLastAndAFailureStopsTheRest(t *testing.T) {
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1"))
		h.after(time.Hour, "run")
		h.hear(1, "0.6.1", "")
		h.after(9*time.Minute, "run")
		h.links[1] = false
		h.after(time.Hour, "run")
		h.links[1] = true
		h.after(0, "run,run,run")
		h.hear(2, "0.6.0", "it did not start")
		h.after(time.Hour, "run,undo,undo")
		shown := must.Get(h.Show())
		if u := shown.Latest; u.State != api.UpgradeStopped || u.Why != "farm 2: edge1 went back from 0.6.1 by itself: it did not start" || fmt.Sprint(u.Stages) != "[[1] [2 3] [4 5 6 7]]" {
			t.Errorf("%+v", u)
		}
		for i, want := range []string{api.FarmUpgraded, api.FarmFailed, api.FarmWentBack, api.FarmIdle} {
			if shown.Farms[i].State != want {
				t.Errorf("%+v, want %s", shown.Farms[i], want)
			}
		}
	})
}

func TestEverybodyIsToldOfAnUpgradeUntilItIsDone(t *testing.T) {
	atHQ(t, func(h *hq) {
		says := func(want string) {
			t.Helper()
			if got, _, _ := strings.Cut(must.Get(h.News()), ". "); got != want {
				t.Errorf("the news is %q, want %q", got, want)
			}
		}
		says("")
		h.do(h.start("0.6.1", []int{1}, []int{2}))
		says("The upgrade to 0.6.1 is in stage 1 of 2")
		h.hear(1, "0.6.0", "it stopped")
		says("The upgrade to 0.6.1 has stopped in stage 1 of 2")
		time.Sleep(time.Second)
		h.do(h.start("0.6.1", []int{1}))
		h.hear(1, "0.6.1", "")
		says("")
	})
}

func TestAFarmGoesBackOnlyUntilItIsFinal(t *testing.T) {
	atHQ(t, func(h *hq) {
		ctx := h.Context()
		h.refuses("no earlier program", second(h.GoBack(ctx, nil, "ann")))
		h.do(h.start("0.6.1", []int{1, 2}))
		h.hear(1, "0.6.1", "")
		h.refuses("under way", second(h.MakeFinal(ctx, nil)))
		h.refuses("under way", h.start("0.6.1"))
		h.hear(2, "0.6.1", "")
		must.Get(h.MakeFinal(ctx, []int{1}))
		h.refuses("is final", second(h.GoBack(ctx, []int{1, 2}, "ann")))
		h.after(0, "final,run")
		must.Get(h.GoBack(ctx, nil, "ann"))
		h.refuses("going back", second(h.MakeFinal(ctx, []int{2})))
		h.after(0, "final,back")
	})
}

func TestGoingBackSparesTheFarmsThatTheUpgradeHasNotReached(t *testing.T) {
	next := pack("0.6.2", "linux/amd64").Bytes()
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1", []int{1, 2}))
		h.hear(1, "0.6.1", "")
		h.hear(2, "0.6.1", "")
		must.Get(h.AddPackage(h.Context(), next))
		h.do(h.start("0.6.2", []int{1}, []int{2}))
		h.hear(1, "0.6.2", "")
		must.Get(h.GoBack(h.Context(), nil, "ann"))
		h.after(time.Hour, "back,run")
	})
}

func TestARestoredOrderMovesNoFarm(t *testing.T) {
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1"))
		h.restoredAt = sample.Now()
		h.after(time.Hour, "")
		h.do(h.start("0.6.1", []int{2}))
		h.after(0, ",run")
	})
}

func TestRefusalsComeBeforeAnythingIsSent(t *testing.T) {
	stranger, _, _ := signed.NewKey()
	foreign, plain, damaged := pack("0.6.3", "linux/amd64"), pack("0.6.4", "linux/amd64"), pack("0.6.4", "linux/amd64")
	foreign.Sign(stranger)
	plain.Signature = "unsigned"
	damaged.Body[3] ^= 1
	ahead := must.Get(signed.Pack(signed.Manifest{Release: "9.0.0", Processor: "linux/amd64", Formats: records.Release + 1}, []byte("x")))
	ahead.Sign(key)
	added := []signed.Package{pack("0.5.9", "linux/amd64"), pack("0.6.2", "linux/arm64"), foreign}
	atHQ(t, func(h *hq) {
		for want, file := range map[string][]byte{"not signed": plain.Bytes(), "damaged": damaged.Bytes(), "not an upgrade package": []byte("!<arch>\n"), "headquarters first": ahead.Bytes()} {
			h.refuses(want, second(h.AddPackage(h.Context(), file)))
		}
		for _, p := range added {
			must.Get(h.AddPackage(h.Context(), p.Bytes()))
		}
		h.refuses("0.5.9 is older than 0.6.0", h.start("0.5.9"))
		h.refuses("for linux/arm64", h.start("0.6.2"))
		h.refuses("not among the machine's upgrade_keys", h.start("0.6.3"))
		h.refuses("no package", h.start("0.6.4"))
		h.refuses("no farm 8", h.start("0.6.1", []int{8}))
		h.refuses("twice", h.start("0.6.1", []int{1}, []int{2, 1}))
		h.after(0, "")
	})
}

func TestOldPackagesGoUnlessAnOrderNamesThem(t *testing.T) {
	var all []signed.Package
	for n := 1; n <= 7; n++ {
		all = append(all, pack(fmt.Sprint("0.6.", n), "linux/amd64"))
	}
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1"))
		for _, p := range slices.Concat(all, all[6:]) {
			must.Get(h.AddPackage(h.Context(), p.Bytes()))
		}
		for i, p := range all {
			if has := bytes.Equal(must.Get(h.Part(must.Get(p.Read()).Sum, 0)), p.Body); has != (i == 0 || i >= 3) {
				t.Errorf("package %d is stored: %v", i+1, has)
			}
		}
		if shown := must.Get(h.Show()).Packages; len(shown) != 5 {
			t.Errorf("%+v", shown)
		}
	})
}
