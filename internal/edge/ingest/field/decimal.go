package field

// maxDigits keeps a decimal's digits, and its power of ten, exact in a float64.
const maxDigits = 15

var tens = [maxDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// Decimal reads a short plain number, such as -12.75, and reports false for any other text.
// One division of exact values rounds as strconv.ParseFloat does.
func Decimal(text []byte) (float64, bool) {
	sign := 1.0
	if len(text) > 0 && text[0] == '-' {
		sign, text = -1, text[1:]
	}
	var digits int64
	count, places := len(text), 0
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			digits = 10*digits + int64(c-'0')
		case c == '.' && places == 0 && i < len(text)-1:
			count, places = count-1, len(text)-1-i
		default:
			return 0, false
		}
	}
	if count == 0 || count > maxDigits {
		return 0, false
	}
	return sign * float64(digits) / tens[places], true
}
