package settings

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAFileThatClashesLosesOnlyTheKeysThatDo(t *testing.T) {
	linked := Edge{HQ: []string{"own:1"}, Links: []Link{{Name: "a", HQ: []string{"own:2"}}}}
	for text, want := range map[string]string{
		"link_copies = 'never'":                "[] [own:1] never",
		"link_mbps = 2\nlink_copies = 'never'": "[link_mbps] [own:1] never",
		"link_mbps = 2\nhq = ['new:1']":        "[link_mbps] [new:1] ",
		"link_mbps = 2\nhq = ['a:1', 'b:1']":   "[hq link_mbps] [own:1] ",
	} {
		got, misfit := must.Get(ParseFarm("mqtt = ':1'\n"+text)).Fit(linked, nil)
		if misfit == nil {
			misfit = &Misfit{}
		}
		if words := fmt.Sprintf("%v %v %s", misfit.Keys, got.HQ, got.LinkCopies); words != want || got.MQTT != ":1" || got.validateFarmKeys() != nil {
			t.Errorf("%q gives %s and %+v, want %s", text, words, got, want)
		}
	}
}

func TestChangesAreMadeAgainKeyByKey(t *testing.T) {
	read := func(text string) Farm { return must.Get(ParseFarm(text)) }
	base := read("mqtt = ':1'\ninflux = ':2'\n[edges.a]\nhold_mb = 1")
	farms := read("mqtt = ':1'\ninflux = ':3'\nlink_mbps = 2\n[edges.a]\nhold_mb = 1\n[edges.b]\nhold_mb = 2")
	admins := read("influx = ':2'\nlink_mbps = 3\n[edges.b]\noutbox_mb = 3")
	want := read("influx = ':3'\nlink_mbps = 3\n[edges.b]\nhold_mb = 2\noutbox_mb = 3")
	if got := farms.WithChanges(base, admins); got.Text() != want.Text() {
		t.Errorf("it has\n%s", got.Text())
	}
}
