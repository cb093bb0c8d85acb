package check_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/check"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

func TestAFaultlessFarmPassesAfterSavingAndLoading(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json.gz")
	f := faultlessFarm()
	f.change("farm", func(a *record.Alert) { a.Without = `[{"turbine":2}]` })
	if err := f.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(loaded.Sightings, f.Sightings) {
		t.Error("the sightings changed on the way through the file")
	}
	result := check.Record(loaded)
	for _, finding := range result.Findings {
		t.Errorf("%+v", finding)
	}
	if result.Predicted != 10 || result.DerivedSamples != 2*601 {
		t.Errorf("it predicted %d alerts, and recomputed %d samples", result.Predicted, result.DerivedSamples)
	}
}

// plant is a change to a faultless farm's record, and exactly the sorts of finding that it must give.
type plant struct {
	name, want string
	change     func(f farm)
}

func edges(numbers ...int) []string {
	var names []string
	for _, n := range numbers {
		names = append(names, fmt.Sprint("f1-edge-", n))
	}
	return names
}

func withdraw(reason string) func(*record.Alert) {
	return func(a *record.Alert) { a.Standing, a.StandingReason = api.Withdrawn, reason }
}

// invent adds an alert of the oil's limit, with no record of its own to check.
func (f farm) invent(tick int) {
	f.raise("limit", stream(1, story.Oil, 1).Key, tick, 100)
	f.Downloads = f.Downloads[:len(f.Downloads)-1]
	for i := len(f.Sightings) - 4; i < len(f.Sightings); i++ {
		f.Sightings[i].Alert.ID = "extra"
	}
	for _, list := range slices.Concat(f.Lists, f.AfterCrash) {
		list.Alerts[len(list.Alerts)-1].ID = "extra"
	}
}

// delay shows an alert so many ticks later, at the farm and at headquarters.
func (f farm) delay(id string, ticks record.Time) {
	for i := range 3 {
		f.sightings(id)[i].At += ticks * record.Tick
	}
}

func (f farm) suffer(fault record.Fault, from, to int) {
	fault.From, fault.To = at(from), at(to)
	f.Faults = append(f.Faults, fault)
}

// missSilence has a hold from before the silence is due until its end: in the rule's coverage, or as a gateway saw it.
func (f farm) missSilence(isListed, hasWaited bool) {
	f.erase("silent")
	if isListed {
		f.Rules[6].Unjudged = []api.Span{{After: api.Time(at(579)), Through: api.Time(at(silentTo))}}
	}
	for _, m := range f.Gateways[0].Messages {
		if hasWaited && m.Time == at(560) {
			m.Taken = at(590)
		}
	}
}

// sendToFrozenEdge has one of turbine 1's messages go to an edge that wakes at tick 450, and delays the limit's alert.
func (f farm) sendToFrozenEdge(tick int, delay record.Time) {
	f.Gateways[0].Messages[tick].Sends[0].Edge = edges(2)[0]
	f.suffer(record.Fault{Type: record.Pause, Machines: edges(2)}, 398, 450)
	f.delay("limit", delay)
}

// listForAWhile gives the silence's record a first revision with an open gap.
func (f farm) listForAWhile(reason string) {
	first := *f.download("silent")
	first.Picture.Missing = slices.Clone(first.Picture.Missing)
	first.Picture.Missing[0].Reason, first.Picture.Missing[0].Open = reason, true
	f.download("silent").Revision = 2
	f.changeListed("silent", func(a *record.Alert) { a.Revision = 2 })
	f.Downloads = append(f.Downloads, &first)
}

// withdrawWith adds a withdrawn alert of the oil's limit, whose record has the usual value of 60 at its time.
func (f farm) withdrawWith(recomputed *api.Float) {
	f.invent(600)
	f.change("extra", withdraw("Late input."))
	d := download(f.Rules[0], f.Lists[0].Alerts[len(f.Lists[0].Alerts)-1], 600)
	d.Picture.Provenance.RecomputedValue = recomputed
	f.Downloads = append(f.Downloads, d)
}

var plants = []plant{
	{"an id changes", "1 two-ids", func(f farm) { f.sightings("limit")[0].Alert.Snapshot = "other" }},
	{"an id changes in the crash", "1 two-ids", func(f farm) { f.AfterCrash[0].Alerts[0].Snapshot = "other" }},
	{"an id is never given", "1 no-id", func(f farm) {
		f.change("limit", func(a *record.Alert) { a.Snapshot = "" })
		f.download("limit").Picture.Alert.Snapshot = ""
	}},

	{"the crash loses a record", "2 not-saved", func(f farm) { f.AfterCrash[0].Alerts[0].Revision = 0 }},
	{"the crash changes a revision", "2 revision-changed", func(f farm) { f.download("limit").DigestAfterCrash = "other" }},
	{"a revision can't be read", "2 unreadable", func(f farm) { *f.download("limit") = record.Download{Alert: "limit", Revision: 1, Error: "not found"} }},
	{"a feed runs ahead of the disk", "2 shown-before-saved", func(f farm) { f.sightings("limit")[3].At -= 2 * record.Tick }},

	{"a record takes over five minutes", "3 no-record-in-time", func(f farm) { f.sightings("limit")[3].At = at(400 + 3002) }},
	{"a record waits for the link", "", func(f farm) {
		f.sightings("limit")[3].At = at(400 + 3002)
		f.suffer(record.Fault{Type: record.LinkDown}, 390, 410)
	}},

	{"a complete record lacks its last sample", "4 false-complete, 10 acknowledged-but-lost", func(f farm) { f.drop("limit", 700, 701) }},
	{"a complete record lacks a stream", "4 false-complete, 10 acknowledged-but-lost", func(f farm) {
		f.download("limit").Streams = slices.Delete(f.download("limit").Streams, 3, 4)
	}},
	{"a complete record lacks the value in force", "4 false-complete, 10 acknowledged-but-lost", func(f farm) { f.drop("switch", 0, 1) }},
	{"a partial record hides a gap", "4 unlisted-gap, 10 acknowledged-but-lost", func(f farm) { f.drop("silent", 879, 880) }},
	{"a loss is blamed on the source", "4 source-blamed, 10 acknowledged-but-lost", func(f farm) {
		f.drop("limit", 200, 210)
		f.list("limit", 200, 210, "source_silent")
	}},
	{"a silence is called a loss", "4 false-reason", func(f farm) { f.download("silent").Picture.Missing[0].Reason = "copies_lost" }},
	{"disks are blamed for a while", "4 false-reason", func(f farm) { f.listForAWhile("copies_lost") }},
	{"edges are blamed while one is away", "4 false-reason", func(f farm) {
		f.listForAWhile("edges_away")
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1)}, 520, 900)
	}},
	{"edges are blamed while two are away", "", func(f farm) {
		f.listForAWhile("edges_away")
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2)}, 520, 900)
	}},
	{"edges are blamed after their return", "4 false-reason", func(f farm) {
		f.download("silent").Picture.Missing[0].Reason, f.download("silent").Picture.Missing[0].Open = "edges_away", true
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2)}, 520, 900)
	}},
	{"a gap has no words", "4 no-reason", func(f farm) { f.download("silent").Picture.Missing[0].Detail = "" }},
	{"a gap is too wide", "4 listed-but-present, 4 source-blamed", func(f farm) { f.download("silent").Picture.Missing[0].Through++ }},
	{"a gap holds no sample", "4 needless-partial", func(f farm) { f.list("limit", 200, 200, "source_silent") }},
	{"a complete record lacks its last polls", "4 false-complete, 10 polled-but-lost", func(f farm) { f.drop("polled", 847, 851) }},
	{"both edges miss a poll", "", func(f farm) { f.missPolls("owner", "standby") }},
	{"a server goes unread as one edge dies", "4 unread", func(f farm) {
		f.leaveUnread()
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1)}, 150, 200)
	}},
	{"a server goes unread as two edges die", "", func(f farm) {
		f.leaveUnread()
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2)}, 150, 200)
	}},
	{"a message is refused", "4 refused", func(f farm) {
		m := f.Gateways[1].Messages[5]
		m.Taken, m.Refusal = 0, "too late"
	}},

	{"a mean is off", "5 not-recomputable", func(f farm) { f.download("mean").Streams[2].Samples[9].Value += 0.001 }},
	{"a look-back is left out", "5 cause-absent", func(f farm) { f.drop("mean", 0, 150) }},
	{"a record disagrees with its alert", "5 trigger-differs", func(f farm) { f.download("mean").Picture.Alert.Value = 98 }},
	{"a withdrawn alert's record shows one value", "5 trigger-differs", func(f farm) { f.withdrawWith(nil) }},
	{"a withdrawn alert's record shows both", "", func(f farm) { f.withdrawWith(new(api.Float(60))) }},

	{"the farm's numbers pass for the source's", "6 whose-numbers", func(f farm) { f.download("silent").Picture.Numbered = nil }},
	{"a value changes", "6 changed-value", func(f farm) { f.download("limit").Streams[0].Samples[99].Value += 1e-12 }},
	{"a quality changes", "6 changed-value", func(f farm) { f.download("limit").Streams[0].Samples[99].Quality = record.Bad }},
	{"a sample is made up", "6 not-sent", func(f farm) { f.download("limit").Streams[0].Samples[0].Source++ }},
	{"a right clock is corrected", "6 offset-without-evidence", func(f farm) { f.download("limit").Streams[0].Samples[0].Offset = -1 }},
	{"a number jumps", "6 undeclared-jump", func(f farm) { f.download("limit").Streams[0].Samples[0].Seq-- }},
	{"a sample comes twice", "6 out-of-order", func(f farm) {
		s := &f.download("limit").Streams[0]
		s.Samples = slices.Insert(s.Samples, 0, s.Samples[0])
	}},
	{"a gap is numbered over", "6 renumbered", func(f farm) {
		f.drop("limit", 50, 51)
		f.download("limit").Streams[0].Samples[0].Seq++
	}},
	{"a polled value changes", "6 not-answered", func(f farm) { f.download("polled").Streams[0].Samples[9].Value += 1e-9 }},
	{"an answer fills two polls", "6 not-answered", func(f farm) {
		samples := f.download("polled").Streams[0].Samples
		samples[9].Value = samples[8].Value
	}},
	{"an old answer is dated now", "6 misdated", func(f farm) { f.download("polled").Streams[0].Samples[0].Value = 60 }},
	{"a window is off", "6 wrong-window", func(f farm) { f.download("limit").Picture.Window.Through++ }},

	{"an alert is late", "7 late-at-farm", func(f farm) { f.delay("limit", 9) }},
	{"an alert waits for the link", "7 late-at-farm", func(f farm) {
		f.delay("limit", 20)
		f.suffer(record.Fault{Type: record.LinkDown}, 390, 420)
	}},
	{"an alert waits for a failover", "", func(f farm) {
		f.delay("limit", 20)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1)}, 399, 450)
	}},
	{"an alert's sample waits in a frozen edge", "", func(f farm) { f.sendToFrozenEdge(400, 50) }},
	{"an alert is late after the frozen edge with its sample woke", "7 late-at-farm", func(f farm) { f.sendToFrozenEdge(400, 60) }},
	{"an alert waits for a frozen edge that has only an earlier sample", "7 late-at-farm", func(f farm) { f.sendToFrozenEdge(399, 50) }},
	{"a farm's alert waits for one turbine's sample in a frozen edge", "7 late-at-farm", func(f farm) {
		f.Gateways[0].Messages[704].Sends[0].Edge = edges(2)[0]
		f.suffer(record.Fault{Type: record.Pause, Machines: edges(2)}, 703, 904)
		f.delay("farm", 190)
	}},
	{"an alert waits for a dead edge's return", "7 late-at-farm", func(f farm) {
		f.delay("limit", 50)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1)}, 399, 450)
	}},
	{"an alert waits for three dead edges' return", "7 late-at-farm", func(f farm) {
		f.delay("limit", 50)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3)}, 350, 450)
	}},
	{"an alert looks back to before three edges died", "", func(f farm) {
		f.delay("hold", 50)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3)}, 450, 500)
	}},
	{"an alert is late before an edge dies", "7 late-at-farm", func(f farm) {
		f.delay("limit", 50)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1)}, 440, 480)
	}},
	{"a polled alert is late", "7 late-at-farm", func(f farm) { f.delay("polled", 9) }},
	{"an alert is slow to cross", "7 late-at-hq", func(f farm) {
		f.delay("limit", 10)
		f.sightings("limit")[0].At = at(402)
	}},

	{"a limit's alert is missed", "8 missed", func(f farm) { f.erase("limit") }},
	{"a mean's alert is missed in a blackout", "8 missed", func(f farm) {
		f.erase("mean")
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3, 4, 5)}, 440, 480)
	}},
	{"a polled alert is missed", "8 missed", func(f farm) { f.erase("polled") }},
	{"a polled alert has a value that nobody answered", "8 invented, 8 missed", func(f farm) { f.change("polled", func(a *record.Alert) { a.Value = 99 }) }},
	{"an alert is invented", "8 invented", func(f farm) { f.invent(600) }},
	{"an episode has two alerts", "8 repeated", func(f farm) { f.invent(410) }},
	{"an alert has another value", "8 wrong", func(f farm) { f.change("mean", func(a *record.Alert) { a.Value = 100 }) }},
	{"an alert is a tick late", "6 wrong-window, 8 wrong", func(f farm) { f.change("hold", func(a *record.Alert) { a.Time = api.Time(at(461)) }) }},
	{"an alert stays active", "8 never-cleared", func(f farm) { f.change("switch", func(a *record.Alert) { a.Active = true }) }},
	{"an alert vanishes", "8 missed, 8 vanished", func(f farm) { f.unlist("limit") }},
	{"an alert names input that it had", "8 false-without", func(f farm) {
		hole, _ := json.Marshal([]api.Skip{{Turbine: 1, Kind: kind(f.Rules[0].Reads).ID, Span: api.Span{After: api.Time(at(400)), Through: api.Time(at(410))}}})
		f.change("limit", func(a *record.Alert) { a.Without = record.RawJSON(hole) })
	}},
	{"an alert stays provisional", "8 still-provisional", func(f farm) { f.change("limit", func(a *record.Alert) { a.Standing = api.Provisional }) }},
	{"a provisional alert is withdrawn", "", func(f farm) {
		f.invent(600)
		f.change("extra", func(a *record.Alert) { a.Standing = api.Provisional })
		f.changeListed("extra", withdraw("Late input."))
	}},
	{"a right alert is withdrawn", "8 missed", func(f farm) { f.change("limit", withdraw("Late input.")) }},
	{"a withdrawal has no reason", "8 withdrawn-without-reason", func(f farm) {
		f.invent(600)
		f.change("extra", withdraw(""))
	}},
	{"a confirmed alert is withdrawn", "8 confirmed-then-withdrawn", func(f farm) {
		f.invent(600)
		f.changeListed("extra", withdraw("Late input."))
	}},
	{"an alert is confirmed without a member", "8 not-provisional", func(f farm) { f.suffer(record.Fault{Type: record.GatewayCut, Turbine: 1}, 690, 720) }},
	{"a silence is missed", "8 missed-silence", func(f farm) { f.erase("silent") }},
	{"a silence is missed with one edge left", "8 missed-silence", func(f farm) {
		f.erase("silent")
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3, 4)}, 520, 560)
	}},
	{"a blackout interrupts the count of a silence", "", func(f farm) {
		f.erase("silent")
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3, 4, 5)}, 520, 560)
	}},
	{"a silence ends while the farm holds gateways back", "", func(f farm) {
		f.missSilence(true, true)
		f.suffer(record.Fault{Type: record.Crawl, Machines: edges(1, 2, 3)}, 560, 590)
	}},
	{"a hold is listed, and only another gateway waited", "8 missed-silence", func(f farm) { f.missSilence(true, true) }},
	{"a hold is listed, though no gateway waited", "8 missed-silence", func(f farm) { f.missSilence(true, false) }},
	{"a gateway waited, and no hold is listed", "8 missed-silence", func(f farm) { f.missSilence(false, true) }},
	{"a silence is dated early", "6 wrong-window, 8 invented-silence", func(f farm) { f.change("silent", func(a *record.Alert) { a.Time = api.Time(at(570)) }) }},
	{"a silence is dated late", "6 wrong-window, 8 wrong-silence", func(f farm) { f.change("silent", func(a *record.Alert) { a.Time = api.Time(at(590)) }) }},
	{"a silence counts from before its rule", "8 invented-silence", func(f farm) { f.Rules[6].Added = at(520) }},

	{"a storm is split", "9 split-storm", func(f farm) {
		f.change("storm2", func(a *record.Alert) { a.Snapshot = "other" })
		f.download("storm2").Picture.Alert.Snapshot = "other"
	}},

	{"acknowledged samples are lost, and the record says so", "4 false-reason, 10 acknowledged-but-lost", func(f farm) {
		f.drop("limit", 200, 210)
		f.list("limit", 200, 210, "copies_lost")
	}},
	{"an answer is slow, and its sample is dated by its poll", "", func(f farm) { f.answerSlowly(0) }},
	{"the answers that follow a slow one are lost", "10 polled-but-lost", func(f farm) { f.answerSlowly(1) }},
	{"two polls in a row are lost", "10 polled-but-lost", func(f farm) {
		f.drop("polled", 300, 302)
		f.list("polled", 300, 302, "source_silent")
	}},
	{"only the standby's answers are lost", "10 polled-but-lost", func(f farm) { f.missPolls("owner") }},
	{"samples that were never acknowledged are lost", "", func(f farm) {
		f.drop("limit", 100, 105)
		f.list("limit", 100, 105, "source_restarted")
		for _, m := range f.Gateways[0].Messages[100:105] {
			m.Taken = 0
		}
	}},

	{"a record is complete with no markers", "11 complete-without-markers", func(f farm) {
		f.suffer(record.Fault{Type: record.NoMarkers, Machines: edges(1), Turbine: 1, Component: "gearbox"}, 390, 900)
	}},
	{"a complete record's markers stop short", "11 not-enclosed", func(f farm) { f.download("limit").Picture.Provenance.Channels[0].Markers[0].Through-- }},

	{"an alert clears only with the quorum", "12 active-while-away", func(f farm) {
		for i := range 3 {
			f.sightings("limit")[i].Alert.Active = true
		}
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3)}, 300, 700)
	}},
	{"a feed is behind, and doesn't say so", "12 false-all-clear", func(f farm) { f.sightings("limit")[2].At = at(950) }},
	{"a feed is behind, and says so", "", func(f farm) {
		f.sightings("limit")[2].At = at(950)
		f.Heartbeats[0].Problem = "It is cut off."
	}},
	{"two machines disagree", "12 machines-differ", func(f farm) { f.Lists[1].Alerts[0].Active = true }},
	{"an acknowledgement is dropped", "12 action-dropped", func(f farm) { f.Acks = []record.Ack{{At: at(500), Machine: "hq-2", Alert: "limit"}} }},
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for _, p := range slices.Concat(plants, featurePlants) {
		t.Run(p.name, func(t *testing.T) {
			f := faultlessFarm()
			p.change(f)
			findings := check.Record(f.Record).Findings
			var sorts []string
			for _, finding := range findings {
				sorts = append(sorts, fmt.Sprint(finding.Promise, " ", finding.Sort))
			}
			if got := strings.Join(slices.Compact(sorts), ", "); got != p.want {
				t.Errorf("got %q, want %q: %+v", got, p.want, findings)
			}
		})
	}
}

func TestEveryCheckInTheReadmeHasAPlantedFault(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, planted []string
	for _, row := range regexp.MustCompile("(?m)^\\| (\\d+) \\| `([a-z-]+)` \\|").FindAllStringSubmatch(string(readme), -1) {
		listed = append(listed, row[1]+" "+row[2])
	}
	for _, p := range slices.Concat(plants, featurePlants) {
		if p.want != "" {
			planted = append(planted, strings.Split(p.want, ", ")...)
		}
	}
	slices.Sort(listed)
	slices.Sort(planted)
	if planted = slices.Compact(planted); !slices.Equal(listed, planted) {
		t.Errorf("the README lists\n%q\nand the tests plant\n%q", listed, planted)
	}
}
