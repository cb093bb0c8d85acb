package lang

import (
	"regexp"
	"strings"
)

// In a file, lines above a rule can name it, and put it on trial.
var (
	nameLine  = regexp.MustCompile(`(?i)^name(?:[\s\p{Z}]*:|[\s\p{Z}])[\s\p{Z}]*(?:"((?:[^"]|"")*)"|["“„](.*?)["”“]|(.*?))[\s\p{Z}]*(?:#.*)?$`)
	trialLine = regexp.MustCompile(`(?i)^on[\s\p{Z}]+trial[\s\p{Z}]*(?:#.*)?$`)
)

// takeHeading notes what a line says of the rule below it, and reports whether it is such a line.
func (s *Source) takeHeading(line string) bool {
	if trialLine.MatchString(line) {
		s.Trial = true
		return true
	}
	name := nameLine.FindStringSubmatch(line)
	if name == nil || s.Name != "" {
		return false
	}
	s.Name = strings.ReplaceAll(name[1], `""`, `"`) + name[2] + name[3]
	return true
}

// String returns the rule as a file has it.
func (s Source) String() string {
	heading := `name "` + strings.ReplaceAll(s.Name, `"`, `""`) + "\"\n"
	if s.Trial {
		heading += "on trial\n"
	}
	return heading + strings.TrimRight(s.Text, "\r\n") + "\n"
}

// AsInFile returns a rule's text as it would be read from a file, which drops its lines of comment.
func AsInFile(text string) string {
	if rules := Split(text); len(rules) == 1 {
		return rules[0].Text
	}
	return text
}
