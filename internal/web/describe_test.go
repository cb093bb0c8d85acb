package web_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/invopop/jsonschema"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/signin"
)

type object = map[string]any

// describer writes an OpenAPI description. Its schemas and their words come from the Go types.
type describer struct {
	reflector jsonschema.Reflector
	schemas   jsonschema.Definitions
}

// ownForms has the types that write their own JSON.
var ownForms = map[reflect.Type]string{
	reflect.TypeFor[api.Time]():   `{"type":"string","format":"date-time"}`,
	reflect.TypeFor[api.Float]():  `{"oneOf":[{"type":"number"},{"type":"string","enum":["NaN","Infinity","-Infinity"]}]}`,
	reflect.TypeFor[api.Values](): `{"type":"array","items":{"oneOf":[{"type":"number"},{"type":"null"}]}}`,
	reflect.TypeFor[api.Stream](): `{"type":"string"}`,
	reflect.TypeFor[api.Bits]():   `{"type":"string"}`,
}

func ownForm(t reflect.Type) *jsonschema.Schema {
	if text, ok := ownForms[t]; ok {
		return new(decode[jsonschema.Schema](text))
	}
	return nil
}

// schemaName keeps the catalogue's Farm and Model apart from the API's.
func schemaName(t reflect.Type) string {
	ofCatalog := strings.HasSuffix(t.PkgPath(), "/catalog")
	if ofCatalog && (t.Name() == "Farm" || t.Name() == "Model") {
		return "Catalog" + t.Name()
	}
	return t.Name()
}

// describe must be run in the repository's root, where it reads the types' comments.
func describe(t *testing.T, roles map[string]api.Role) []byte {
	d := describer{jsonschema.Reflector{Anonymous: true, AllowAdditionalProperties: true, Mapper: ownForm, Namer: schemaName}, jsonschema.Definitions{}}
	for _, folder := range []string{"api", "internal/catalog"} {
		must.Do(d.reflector.AddGoComments("github.com/windsnap/windsnap", folder, jsonschema.WithFullComment()))
	}
	paths := map[string]object{}
	for _, op := range operations {
		method, path, _ := strings.Cut(op.route, " ")
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = d.operation(&op, roles[op.route])
	}
	// These are in the feed, in downloads and in webhooks.
	for _, value := range []any{api.Batch{}, api.Manifest{}, api.Sample{}, api.End{}, api.Delivery{}, api.TurbineState{}} {
		d.schema(value)
	}
	failure := object{"description": "A refusal or a failure", "content": d.content(api.Error{})}
	for field, words := range choices {
		name, property, _ := strings.Cut(field, ".")
		schema, ok := d.schemas[name].Properties.Get(property)
		if !ok {
			t.Fatalf("the API has no field %s", field)
		}
		schema.Enum = words
	}
	text := must.Get(json.MarshalIndent(object{
		"openapi":  "3.1.0",
		"info":     object{"title": "windsnap", "version": "1", "description": "The HTTP API of headquarters and of each farm. api.md explains it."},
		"servers":  []object{{"url": api.Prefix}},
		"security": []object{{"token": []string{}}},
		"paths":    paths,
		"components": object{
			"schemas":         d.schemas,
			"responses":       object{"Error": failure},
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}},
		},
	}, "", " "))
	return append(bytes.ReplaceAll(text, []byte("#/$defs/"), []byte("#/components/schemas/")), '\n')
}

func (d *describer) schema(value any) *jsonschema.Schema {
	schema := d.reflector.Reflect(value)
	maps.Copy(d.schemas, schema.Definitions)
	schema.Version, schema.Definitions = "", nil
	return schema
}

func (d *describer) content(value any) object {
	return object{"application/json": object{"schema": d.schema(value)}}
}

func (d *describer) operation(op *operation, role api.Role) object {
	out := object{"operationId": op.id, "summary": op.summary, "responses": d.responses(op)}
	needs := "It needs the role " + string(role) + " or above. "
	if role == signin.Public {
		needs, out["security"] = "It needs no token. ", []object{}
	}
	out["description"] = strings.TrimSpace(needs + string(op.where))
	if list := parametersOf(op); list != nil {
		out["parameters"] = list
	}
	if op.takes != nil {
		out["requestBody"] = object{"required": true, "content": d.content(op.takes)}
	}
	return out
}

func (d *describer) responses(op *operation) object {
	out := object{"default": object{"$ref": "#/components/responses/Error"}}
	switch {
	case op.gives != nil:
		out["200"] = object{"description": "Done", "content": d.content(op.gives)}
	case op.media != "":
		content := object{}
		for media := range strings.FieldsSeq(op.media) {
			content[media] = object{}
		}
		out["200"] = object{"description": "Done", "content": content}
	default:
		out["204"] = object{"description": "Done"}
	}
	return out
}

func parametersOf(op *operation) (list []object) {
	for _, match := range regexp.MustCompile(`{(\w+)}`).FindAllStringSubmatch(op.route, -1) {
		list = append(list, object{"name": match[1], "in": "path", "required": true, "schema": object{"type": "string"}})
	}
	for name := range strings.FieldsSeq(op.query) {
		p := parameters[name]
		list = append(list, object{"name": name, "in": "query", "description": p.meaning, "schema": object{"type": p.kind}})
	}
	return list
}
