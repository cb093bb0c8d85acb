package keep_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without("TestAGatewayThatSendsLiveSamplesFirstGetsToItsBacklog")
	m.Run()
}
