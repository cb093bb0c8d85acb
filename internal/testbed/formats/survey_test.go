package formats

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

const module = "github.com/windsnap/windsnap/"

var (
	// surveyed are the packages that write an edge's folder, or speak to its fellows and headquarters.
	surveyed    = regexp.MustCompile(`^` + module + `internal/(edge|net/(ledger|satlink|trust|enrol)|trend|snapshot/(records|codec)|base/datadir)\b`)
	versionName = regexp.MustCompile(`^(version|format|Release)$|^format[A-Z]|(Version|Format|Protocol|Notices)$`)
	serviceName = regexp.MustCompile(`^"[a-z-]+/\d+"$`)
)

// findings has a line for each part of a format.
type findings struct {
	lines map[string]bool
	seen  map[*types.Named]bool
}

// survey returns the sorted findings of a package, and of those that it imports.
func survey(t *testing.T, dir string) []string {
	cmd := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,GoFiles,Export", dir)
	cmd.Stderr = os.Stderr
	listed := json.NewDecoder(bytes.NewReader(must.Get(cmd.Output())))
	fset, exports := token.NewFileSet(), map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(fset, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	found := findings{map[string]bool{}, map[*types.Named]bool{}}
	for listed.More() { // Each comes after those that it imports.
		var p struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		must.Do(listed.Decode(&p))
		if exports[p.ImportPath] = p.Export; !surveyed.MatchString(p.ImportPath) {
			continue
		}
		var files []*ast.File
		for _, name := range p.GoFiles {
			files = append(files, must.Get(parser.ParseFile(fset, filepath.Join(p.Dir, name), nil, 0)))
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{}}
		pkg := must.Get(config.Check(p.ImportPath, fset, files, info))
		found.constants(pkg, func(c *types.Const) bool {
			return pkg.Name() == "datadir" || versionName.MatchString(c.Name()) || strings.Contains(c.Type().String(), ".Kind")
		})
		found.encoded(info)
	}
	return slices.Sorted(maps.Keys(found.lines))
}

func isOurs(pkg *types.Package) bool { return pkg != nil && strings.HasPrefix(pkg.Path(), module) }

func shortName(pkg *types.Package) string {
	return strings.TrimPrefix(strings.TrimPrefix(pkg.Path(), module), "internal/")
}

func (f findings) constants(pkg *types.Package, counts func(*types.Const) bool) {
	for _, name := range pkg.Scope().Names() {
		if c, ok := pkg.Scope().Lookup(name).(*types.Const); ok && counts(c) {
			f.lines[fmt.Sprintf("%s.%s = %s", shortName(pkg), name, c.Val().ExactString())] = true
		}
	}
}

// encoded adds the services' names, and the records: what the mesh's calls and a trial's file are made for, and whatever is passed as an any.
func (f findings) encoded(info *types.Info) {
	for name, instance := range info.Instances {
		if made := info.Uses[name]; slices.Contains([]string{"edge/mesh.NewMethod", "edge/trial.Open"}, shortName(made.Pkg())+"."+made.Name()) {
			for arg := range instance.TypeArgs.Types() {
				f.add(arg)
			}
		}
	}
	for expr := range info.Types {
		switch expr := expr.(type) {
		case *ast.BasicLit:
			if serviceName.MatchString(expr.Value) {
				f.lines["service "+expr.Value] = true
			}
		case *ast.CallExpr:
			called, ok := info.TypeOf(expr.Fun).(*types.Signature)
			for i := 0; ok && i < min(len(expr.Args), called.Params().Len()); i++ {
				param := called.Params().At(i)
				if face, isFace := param.Type().Underlying().(*types.Interface); isFace && face.Empty() && (isOurs(param.Pkg()) || param.Pkg() != nil && param.Pkg().Name() == "json") {
					f.add(info.TypeOf(expr.Args[i]))
				}
			}
		}
	}
}

// add adds a type's keys and values, and those of all that it holds.
func (f findings) add(t types.Type) {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		if !isOurs(t.Obj().Pkg()) || f.seen[t] {
			return
		}
		f.seen[t] = true
		for arg := range t.TypeArgs().Types() {
			f.add(arg)
		}
		name := shortName(t.Obj().Pkg()) + "." + t.Obj().Name()
		if fields, ok := t.Origin().Underlying().(*types.Struct); ok {
			f.addKeys(name, fields)
			return
		}
		f.lines[name+" "+types.TypeString(t.Origin().Underlying(), shortName)] = true
		f.constants(t.Obj().Pkg(), func(c *types.Const) bool { return c.Exported() && c.Type() == t && t.Obj().Name() != "Time" })
		f.add(t.Underlying())
	case *types.Struct:
		for field := range t.Fields() {
			f.add(field.Type())
		}
	case *types.Map:
		f.add(t.Key())
		f.add(t.Elem())
	case interface{ Elem() types.Type }:
		f.add(t.Elem())
	}
}

// addKeys numbers the fields of a tuple, whose order counts.
func (f findings) addKeys(name string, fields *types.Struct) {
	isTuple := fields.NumFields() > 0 && strings.Contains(fields.Tag(0), "toarray")
	for i := range fields.NumFields() {
		field, tag := fields.Field(i), reflect.StructTag(fields.Tag(i))
		key, _, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ",")
		if key == "-" || !field.Exported() && !field.Embedded() {
			continue
		}
		if isTuple {
			key = fmt.Sprint(i)
		}
		f.lines[fmt.Sprintf("%s.%s %s", name, cmp.Or(key, field.Name()), types.TypeString(field.Type(), shortName))] = true
		f.add(field.Type())
	}
}
