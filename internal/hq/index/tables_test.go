package index

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Backups, retirements and replacements copy the whole index, so they keep any table. But a restore loses what
// came after its backup. This says what becomes of that, as docs/storage.md does for users.
var afterARestore = map[string][]Table{
	"farms send it again":            {Alerts, Shelves, Rules, Catalogs, Access, Policy, Offsets, Farms, Coverage, Settings, Programs},
	"it is worked out again":         {NewShelves, Lists, Listed, Sheets, Deriveds, Cuts, LastByHand, Expired, Machines, Backups, Trends, HookLinks},
	"it is the restore's own":        {ConfigVersion, Lineage, Seals, LostMembers, LostCounts, LostRules, LostCatalogs, Regained, HookLost},
	"unanswered alerts go again":     {HookEvents, HookWaits, HookIncidents, HookPosts, HookAside},
	"it is lost, as the manual says": {Reviews, Remains, Web, Upgrades, Packages, Cases, CasesChanged, Files, Uploads},
	"it was of the old machines":     {Leaving},
}

func TestEveryTableHasItsOwnByteAndAFateAfterARestore(t *testing.T) {
	fates := map[Table]int{}
	for _, tables := range afterARestore {
		for _, table := range tables {
			fates[table]++
		}
	}
	declared := declaredTables()
	for name, table := range declared {
		if fates[table] != 1 {
			t.Errorf("the byte of table %s is in afterARestore %d times", name, fates[table])
		}
	}
	if len(declared) != len(fates) {
		t.Errorf("%d tables have %d bytes", len(declared), len(fates))
	}
}

// declaredTables finds the constants of that type in all of headquarters' source.
func declaredTables() map[string]Table {
	found := map[string]Table{}
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), path, nil, 0))) {
			if spec, ok := node.(*ast.ValueSpec); ok && spec.Values != nil && namesTable(spec.Type) {
				found[spec.Names[0].Name] = Table(spec.Values[0].(*ast.BasicLit).Value[1])
			}
		}
		return nil
	}))
	return found
}

func namesTable(e ast.Expr) bool {
	if qualified, ok := e.(*ast.SelectorExpr); ok {
		e = qualified.Sel
	}
	name, ok := e.(*ast.Ident)
	return ok && name.Name == "Table"
}
