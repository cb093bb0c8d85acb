package opcua

import (
	"math/rand/v2"
	"testing"

	"github.com/gopcua/opcua/ua"
)

func TestAUsualValueIsReadAsTheLibraryReadsIt(t *testing.T) {
	random, usual := rand.New(rand.NewPCG(1, 1)), 0
	for range 200_000 {
		data := []byte{byte(random.IntN(64)), byte(random.IntN(16))}
		for range 28 + random.IntN(8) {
			data = append(data, [...]byte{0, 1, 2, 0xFF, byte(random.Uint32())}[random.IntN(5)])
		}
		var got value
		var want ua.DataValue
		if size := got.readUsual(data); size != 0 {
			usual++
			if n, err := want.Decode(data); err != nil || n != size || got != valueOf(&want, 0) {
				t.Fatalf("%x gives %+v in %d bytes, and the library %+v in %d: %v", data, got, size, valueOf(&want, 0), n, err)
			}
		}
	}
	if usual < 1000 {
		t.Errorf("only %d were usual", usual)
	}
}

func TestANotificationThatIsCutShortIsRefused(t *testing.T) {
	body := published(1, 0, 0, 3).Notification.Data[0].Body
	for size := range len(body) - 4 { // Its diagnostics are not read.
		if sub, _ := subscribed(10); sub.addChanges(body[:size], 0) == nil {
			t.Errorf("%d of %d bytes were taken", size, len(body))
		}
	}
}
