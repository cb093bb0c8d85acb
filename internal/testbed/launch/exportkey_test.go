package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestAFolderOfAnEarlierReleaseGetsToSign(t *testing.T) {
	l := must.Get(Prepare(t.TempDir(), Default()))
	defer l.Release()
	hq := l.Find(HQ, 0)[0]
	data := l.Path(hq, dataDir)
	must.Do(os.Remove(filepath.Join(data, "credentials", "exports.pem")))
	must.Get(Open(l.Dir))
	cert := must.Get(trust.ParseCertificate(must.Get(trust.LoadExportKey(data, hq.Name)).Certificate))
	if machine, _, err := trust.ExportSigner(cert, must.Get(trust.Load(data)).Authority()); machine != hq.Name {
		t.Errorf("the signer is %q: %v", machine, err)
	}
	if edge := l.Find(Edge, 1)[0]; must.Get(trust.LoadExportKey(l.Path(edge, dataDir), edge.Name)) != nil {
		t.Error("an edge can sign")
	}
}
