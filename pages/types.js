// Writes the API's types from its OpenAPI description, so that the pages can't drift from the server.
import { compile } from "json-schema-to-typescript";
import { readFileSync, writeFileSync } from "node:fs";

// Without the words, which would make an alias of each type that a field has a comment on.
const withoutWords = (key, value) => (key === "description" && typeof value === "string" ? undefined : value);
const text = readFileSync("../docs/openapi.json", "utf8").replaceAll("#/components/schemas/", "#/definitions/");
const { schemas } = JSON.parse(text, withoutWords).components;

const types = await compile({ type: "object", definitions: schemas }, "Schemas", {
  bannerComment: "// Written by types.js from docs/openapi.json. Don't edit it.",
  additionalProperties: false,
  unreachableDefinitions: true,
});
writeFileSync("src/lib/schemas.d.ts", types);
