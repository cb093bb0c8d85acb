package influx

import (
	"cmp"
	"net/http"
	"strings"
)

// This file answers the calls that InfluxDB's clients make before they write.

// version is the release of InfluxDB that has both write endpoints, as an edge does.
const version = "1.8.10"

const slowText = "this edge machine is slow: send to another, or here again if there is none"

const maxQuery = 16 << 10

func ping(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Get("verbose") == "true" {
		answer(w, http.StatusOK, object{"version": version})
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// trouble says why a gateway should prefer another edge. It is empty if there is no reason.
func (h *handler) trouble() string {
	switch {
	case h.inputs.Sink.Catalog() == nil:
		return "this edge machine has no catalogue yet"
	case !h.inputs.Sink.Healthy():
		return "this edge machine is out of touch with most of its farm"
	case !h.inputs.SlowSince().IsZero():
		return slowText
	}
	return ""
}

func (h *handler) health(w http.ResponseWriter, _ *http.Request) {
	body := object{"name": "windsnap", "version": version, "checks": []any{}, "status": "pass", "message": "ready for writes"}
	status := http.StatusOK
	if trouble := h.trouble(); trouble != "" {
		status, body["status"], body["message"] = http.StatusServiceUnavailable, "fail", trouble
	}
	answer(w, status, body)
}

func (h *handler) ready(w http.ResponseWriter, _ *http.Request) {
	if trouble := h.trouble(); trouble != "" {
		answerError(w, http.StatusServiceUnavailable, trouble)
		return
	}
	answer(w, http.StatusOK, object{"status": "ready"})
}

// query answers the statements with which a client makes sure of its database. Any name will
// do for a write, so there is nothing to create.
func (h *handler) query(w http.ResponseWriter, r *http.Request) {
	if _, ok := h.identify(w, r); !ok {
		return
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxQuery)
	var results []object
	for statement := range strings.SplitSeq(strings.Trim(r.FormValue("q"), "; \r\n"), ";") {
		result := object{"statement_id": len(results)}
		words := strings.Join(strings.Fields(strings.ToLower(statement)), " ")
		switch {
		case strings.HasPrefix(words, "create database "), strings.HasPrefix(words, "create retention policy "):
		case words == "show databases":
			name := cmp.Or(r.FormValue("db"), "windsnap")
			result["series"] = []object{{"name": "databases", "columns": []string{"name"}, "values": [][]string{{name}}}}
		default:
			answerError(w, http.StatusBadRequest, "an edge machine only takes writes: read samples from windsnap's own API")
			return
		}
		results = append(results, result)
	}
	answer(w, http.StatusOK, object{"results": results})
}
