package web

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Problems cross the link as text, so one that is reworded would quietly lose its advice.
func TestSomeProblemHasTheWordsOfEachAdvice(t *testing.T) {
	var texts strings.Builder
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if path == filepath.Join("..", "testbed") || path == filepath.Join("..", "cli") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || path == filepath.Join("..", "web", "outages.go") {
			return err
		}
		var s scanner.Scanner
		source := must.Get(os.ReadFile(path))
		s.Init(token.NewFileSet().AddFile(path, -1, len(source)), source, nil, 0)
		for _, kind, literal := s.Scan(); kind != token.EOF; _, kind, literal = s.Scan() {
			if kind == token.STRING {
				texts.WriteString(must.Get(strconv.Unquote(literal)) + "\n")
			}
		}
		return nil
	}))
	for _, a := range slices.Concat(farmAdvice, machineAdvice, []advice{{words: undelivered}}) {
		if !strings.Contains(strings.ToLower(texts.String()), strings.ToLower(a.words)) {
			t.Errorf("no problem says %q any more. Add its new words to the advice, and keep these while earlier releases send them", a.words)
		}
	}
}
