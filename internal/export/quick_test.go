package export

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestASensorThatIsNeverRestated",
		"TestLibreOfficeSeesNumbersAndNoFormula",
		"TestPythonReadsCSV",
	)
	m.Run()
}
