package web_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAVeryLongGroupIsReadInParts(t *testing.T) {
	site, a := fast(t, 3, 10)
	request := client.SampleRequest{Alert: a.ID().String(), Kinds: []string{"0"}}
	_, whole := download(t, site.API, request)
	equal(t, "streams", len(whole), 3)

	// The catalogue alone says how long a group is. Two of these sensors fit at once.
	site.Server.Backend.Config().Catalog.Kinds[0].Hz = 120_000
	_, inParts := download(t, site.API, request)
	equal(t, "the same samples", reflect.DeepEqual(inParts, whole), true)

	body := must.Get(site.OpenSamples(t.Context(), request, "binary"))
	defer body.Close()
	var parts int
	for rest := bytes.TrimPrefix(must.Get(io.ReadAll(body)), []byte(api.Magic)); len(rest) > 0; rest = rest[5+binary.LittleEndian.Uint32(rest[1:]):] {
		if rest[0] == api.FrameRaw {
			parts++
		}
	}
	equal(t, "parts", parts, 2)
	equal(t, "an export", asAdmin(t, site, http.MethodGet, "/alerts/"+a.ID().String()+"/export?kind=0&format=parquet", "").status, http.StatusOK)
}
