package catalog

import (
	"strings"
	"testing"
)

func TestARangeMustAgreeWithMinAndMax(t *testing.T) {
	for cells, want := range map[string]string{
		"-50,200,-50 to 200": "",
		",,-50 to 200":       "",
		"-50,200,":           "",
		"-50,200,0 to 200":   `line 2, column "range": "0 to 200" disagrees with min and max, which give -50 to 200`,
		"-50,200,-50 to 150": "disagrees with min and max",
		"-40,,-50 to 200":    "give both min and max",
	} {
		c, err := Import(nil, strings.NewReader("name,unit,hz,min,max,range\noil temp,°C,1,"+cells+"\n"), strings.NewReader("farm,turbine\n1,1\n"))
		if err != nil && (want == "" || !strings.Contains(err.Error(), want)) || err == nil && (want != "" || c.Kinds[0].Min != -50 || c.Kinds[0].Max != 200) {
			t.Errorf("%s: got %v, want %q", cells, err, want)
		}
	}
}
