package settings

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestFarmRefusesWhatIsTheMachinesOwn(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Edge]()) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.Anonymous || slices.Contains(FarmKeys, key) {
			continue
		}
		value := map[reflect.Kind]string{reflect.String: `"x"`, reflect.Bool: "false", reflect.Int: "1", reflect.Map: "{}", reflect.Slice: "[]"}[field.Type.Kind()]
		for _, text := range []string{key + "=" + value, strings.ToUpper(key) + "=" + value, "[edges.e1]\n" + key + "=" + value, "[Edges.e1]\n" + key + "=" + value} {
			if _, err := ParseFarm(text); err == nil {
				t.Errorf("%q was taken", text)
			}
		}
	}
	for _, key := range []string{"name", "farm", "data", "faults", "listen", "peers", "join"} {
		if slices.Contains(FarmKeys, key) {
			t.Errorf("headquarters may set %s", key)
		}
	}
}

func TestFarmNamesWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"\nmqqt = ':1'":                         `line 2: there is no setting called "mqqt"`,
		"link_mbps = 'two'":                     "line 1",
		"link_mbps = nan":                       "must be a number",
		"link_mbps = -1":                        "below zero",
		"mqtt = '8883'":                         "a host and a port",
		"mqtt = ':88830'":                       "from 1 to 65535",
		"hq = []":                               "hq is missing",
		"site = 'farm3'":                        "the pages' address",
		"data = '/tmp'":                         "only on the machine",
		"[edges.e2]\nlink_copies = 'x'":         "[edges.e2]: link_copies",
		"links = [{name='a', from='10.0.0.1'}]": "one machine's address",
		"links = [{name='a'}]\nlink_mbps = 2":   "no list of links",
		"[[edges]]\nmqtt = ':1'":                "the settings",
		"#" + strings.Repeat("x", MaxFarmText):  "may have",
		"\xff\xfem\x00":                         "UTF-16",
	} {
		if _, err := ParseFarm(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

func TestFarmGoesOverAFile(t *testing.T) {
	file := Edge{Node: Node{Name: "e1", Data: "/d"}, HQ: []string{"a:1"}, Influx: ":1", MQTT: ":2", HoldMB: new(int64(5)), Links: []Link{{Name: "sat", From: "10.0.0.1"}}}
	farm := must.Get(ParseFarm("\ufeffinflux = ''\r\nmqtt = ':3' # A comment.\r\nhq = ['b:1']\r\nlinks = [{name='sat', mbps=2}]\r\n[edges.e1]\r\nmqtt = ':4'\r\n[edges.e2]\r\nhold_mb = 0"))
	want := file
	want.Influx, want.MQTT, want.Links = "", ":4", []Link{{Name: "sat", From: "10.0.0.1", Mbps: 2}}
	if got := must.Get(must.Get(ParseFarm(farm.Text())).Over(file, []string{"hq"})); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	file.Name = "e2"
	if got := must.Get(farm.Over(file, nil)); got.MQTT != ":3" || *got.HoldMB != 0 || !got.Differs(&file, "hold_mb") || got.Differs(&file, "site") {
		t.Errorf("e2 got %+v", got)
	}
}

func TestSecretsAreHiddenAndPutBack(t *testing.T) {
	farm := must.Get(ParseFarm(`
		receivers = [{url = "https://me:SECRET1@hooks.example.com/SECRET2?k=SECRET3", Secret = "SECRET4", severity = "critical"}]
		[edges.receivers]
		site = "https://open.example.com"
		receivers = [{url = "https://other.example.com/SECRET5"},
			{url = "smtp://me:a@SECRET6/b@mail.example.com"}, {url = "mqtt://SECRET7:123#c@broker.example.com"}, {url = "smtp://SECRET8:4?@mail.example.com"}]`))
	secrets := Secrets{}
	shown := farm.Hide(3, secrets)
	edge := must.Get(farm.Over(Edge{HQ: []string{"a:1"}}, nil))
	ofEdge, _ := edge.Shown()
	if strings.Contains(shown+ofEdge, "SECRET") || !strings.Contains(shown, "open.example.com'") || !strings.Contains(ofEdge, "critical") {
		t.Fatalf("it shows\n%s\n%s", shown, ofEdge)
	}
	if back := must.Get(must.Get(ParseFarm(shown)).Reveal(secrets)); back.Text() != farm.Text() {
		t.Errorf("it came back as\n%s", back.Text())
	}
	if _, err := must.Get(ParseFarm(strings.Replace(shown, "hooks.", "elsewhere.", 1))).Reveal(secrets); err == nil {
		t.Error("half of an address was taken")
	}
}

func TestAValueOfTheWrongKindIsRefusedInPlainWords(t *testing.T) {
	for text, want := range map[string]string{
		"mqtt = 8883":                   "line 1: mqtt takes a text in quotes",
		"site = ''\nlink_mbps = 'fast'": "line 2: link_mbps takes a number",
		"hold_mb = 1.5":                 "line 1: hold_mb takes a whole number",
		"hq = 'hq.example.com:7400'":    "line 1: hq takes a list in square brackets",
		"[edges.a]\noutbox_mb = '1 GB'": "outbox_mb takes a whole number",
		"[[links]]\nmetered = 'yes'":    "metered takes true or false",
	} {
		if _, err := ParseFarm(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}
