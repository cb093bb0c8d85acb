package csvfile

import (
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// No list of the words for a zone can be whole, so these list the words that are known to name none. Any other may.
const (
	wordsForTime = `time|date|stamp|zeit|datum|stempel|tid|tijd|dato|hora|heure|fecha|czas|aika|время|дата|时间|時間|時刻|日期|日時`
	plainWords   = wordsForTime + `|times|dates|day|clock|ts|dt|tag|uhr|punkt|punt|stip|stämpel|klokkeslett|klockslag|data|ora|jour|horodatage|godzina|saat|tarih|` +
		`start|begin|beginning|end|ending|stop|from|until|interval|period|beginn|ende|von|bis|intervall|début|debut|fin|inicio|` +
		`sample|sampled|sampling|record|recorded|recording|reading|measurement|measured|mess|messung|observation|event|log|logged|logger|created|received|acquisition|report|` +
		`source|server|system|device|controller|scada|plc|pc|opc|turbine|wtg|wt|wea|mean|average|avg|value|index|unnamed|column|col|` +
		`iso|rfc|excel|serial|format|text|string|absolute|utc|gmt|zulu|universal|coordinated`
)

var (
	// plainWord may be a compound, as in "Messzeitpunkt". The shortest words and the letters of a date's pattern only stand alone.
	plainWord  = regexp.MustCompile(`^((` + plainWords + `)+|\pL|of|and|at|in|to|the|und|der|et|de|du|og|och|en|am|pm|(yy+|jj+|aa+|mm+|dd+|tt|t?hh+|ss+|ff+)+)?$`)
	aboutTime  = regexp.MustCompile(wordsForTime)
	shortName  = regexp.MustCompile(`^[A-Z]{2,4}T$`)
	inBrackets = regexp.MustCompile(`[(\[][^)\]]*`)
	bareOffset = regexp.MustCompile(`\s[-+−]\d`)
)

// strangeWords returns the words of a text that may name a zone.
func strangeWords(text string) (strange []string) {
	for _, word := range wordsOf(acronym.ReplaceAllString(text, "$1 $2")) {
		for _, part := range strings.FieldsFunc(word, unicode.IsDigit) {
			if timeUnits[part] == 0 && !plainWord.MatchString(part) {
				strange = append(strange, part)
			}
		}
	}
	return strange
}

// mayNameZone reports whether a column of dates has more above it than a name, in whatever language, and words that are understood.
func mayNameZone(column Column) bool {
	if strangeWords(column.Unit) != nil || bareOffset.MatchString(column.Heading) {
		return true
	}
	strange := strangeWords(column.Name)
	isBareName := len(strange) == 1 && strings.EqualFold(strange[0], column.Name)
	return strange != nil && (!isBareName || aboutTime.MatchString(strange[0]) || shortName.MatchString(column.Name) || isCity(strange[0]))
}

// qualifiesOffset reports whether a heading has a city, or strange words in brackets. Its offset may then be only that of winter.
func qualifiesOffset(heading string) bool {
	return slices.ContainsFunc(strangeWords(heading), isCity) || strangeWords(strings.Join(inBrackets.FindAllString(heading, -1), " ")) != nil
}

// isCity reports whether the IANA database names a zone after a word in lower case.
func isCity(word string) bool {
	return slices.ContainsFunc([]string{"Africa", "America", "Asia", "Australia", "Europe", "Pacific"}, func(region string) bool {
		_, err := time.LoadLocation(region + "/" + strings.ToUpper(word[:1]) + word[1:])
		return err == nil
	})
}
