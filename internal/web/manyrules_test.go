package web_test

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func BenchmarkAdding5000Rules(b *testing.B) {
	for b.Loop() {
		_, site := headquarters(b)
		must.Get(site.ImportCatalog(b.Context(), api.CatalogImport{Layout: catalog.Reference(2, 90).LayoutSheet()}))
		for n := range 5000 {
			request := confirmed("read nacelle temp | only turbine %d | alert if above 70.%04d", n%90+1, n)
			if n < 500 {
				request = confirmed("read gearbox oil temp | alert if above 90.%03d", n)
			}
			must.Get(site.AddRule(b.Context(), request))
		}
	}
}
