package support

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestLogOutlastsItsProcessWithinABound(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "messages")
	for life := range 2 {
		b := OpenLogbook(dir)
		if life > 0 && !bytes.HasSuffix(b.Text(), []byte("life 0 line 199999\n")) {
			t.Error("the last life's end is gone")
		}
		for i := range 200_000 {
			fmt.Fprintf(b, "life %d line %d\n", life, i)
		}
		b.Close()
		text, file := b.Text(), must.Get(os.ReadFile(b.path))
		if len(text) > logKept || len(text) < logKept-100 || !bytes.HasPrefix(text, []byte("life ")) || len(file) > 2*logKept || !bytes.HasSuffix(file, text) {
			t.Errorf("it has %d bytes from %.20q, and its file %d", len(text), text, len(file))
		}
	}
}

func TestCrashIsInTheNextLog(t *testing.T) {
	const variable = "CRASH_IN"
	if dir := os.Getenv(variable); dir != "" {
		OpenLogbook(dir)
		go panic("the gearbox is made of cheese")
		select {}
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run="+t.Name())
	if child.Env = append(os.Environ(), variable+"="+dir); child.Run() == nil {
		t.Fatal("it did not crash")
	}
	for range 2 {
		b := OpenLogbook(dir)
		if b.Close(); strings.Count(string(b.Text()), "panic: the gearbox is made of cheese") != 1 {
			t.Errorf("the log is %q", b.Text())
		}
	}
}

func TestScrubLeavesNoSecret(t *testing.T) {
	text := `error="Post \"https://me:p@ss1@hooks.example.com:8443/T0/SECRET?k=SECRET\": refused SECRET2" to=opc.tcp://10.0.0.1:4840 a`
	if got, want := string(Scrub([]byte(text), []string{"SECRET2", "a"})), `error="Post \"https://hooks.example.com:8443\": refused (hidden)" to=opc.tcp://10.0.0.1:4840 a`; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestScrubTakesAnAddressOutWhole(t *testing.T) {
	address := "smtp://me:a@SECRET/b@mail.example.com"
	if got := string(Scrub([]byte("to "+address+" by key-SECRET"), []string{"key-", "key-SECRET", address})); got != "to (hidden) by (hidden)" {
		t.Errorf("got %s", got)
	}
}

func TestPackKeepsToTheCap(t *testing.T) {
	noise := make([]byte, records.MostBundleBytes)
	_, _ = rand.Read(noise)
	packed := Pack([]records.BundleFile{{Name: "small", Data: []byte("x")}, {Name: "noise", Data: noise}, {Name: "long", Data: make([]byte, records.MostBundleText)}})
	var files []records.BundleFile
	must.Do(records.Unmarshal(packed, &files))
	if string(files[0].Data) != "x" || files[1].Missing == "" || files[2].Missing == "" || len(packed) > records.MostBundleBytes {
		t.Errorf("it packed %d bytes", len(packed))
	}
}

func TestScrubbedJSONCanStillBeRead(t *testing.T) {
	if got := string(ScrubJSON([]byte(`{"up": true, "problem": "X-Urgent: \"true\""}`), []string{"true"})); got != `{"up": true, "problem": "X-Urgent: \"(hidden)\""}` {
		t.Errorf("got %s", got)
	}
}
