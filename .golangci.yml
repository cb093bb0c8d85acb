version: "2"
run:
  build-tags: [known, release, releases, replay]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, misspell, nolintlint, unconvert, usetesting]
  settings:
    misspell:
      ignore-rules: [neighbours, catalogue, cancelled, labelled, licence, mosquitto]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
