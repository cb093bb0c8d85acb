// Package pages serves the web pages. They hold no data and load nothing from
// elsewhere: everything that they show comes from the API, after signing in.
//
// dist is generated from the sources in /pages by "npm run build".
package pages

import (
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
)

//go:embed dist
var dist embed.FS

// Routes returns a handler for each http.ServeMux pattern that the pages need.
func Routes() map[string]http.Handler {
	routes := map[string]http.Handler{}
	files, _ := fs.ReadDir(dist, "dist") // It is embedded, so it is there.
	for _, f := range files {
		routes["GET /assets/"+f.Name()] = file("dist/" + f.Name())
	}
	for _, path := range []string{"/{$}", "/alerts", "/alerts/{alert}", "/snapshots", "/snapshots/{snapshot}", "/cases", "/cases/{case}", "/rules", "/rules/{rule}", "/trends", "/events", "/handover", "/fleet", "/sensors", "/admin"} {
		routes["GET "+path] = routes["GET /assets/index.html"]
	}
	return routes
}

// file has a browser check its copy on every use, so that an upgrade shows at once.
func file(name string) http.Handler {
	data, _ := dist.ReadFile(name)
	tag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(data))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-cache")
		w.Header().Set("ETag", tag)
		http.ServeFileFS(w, r, dist, name)
	})
}
