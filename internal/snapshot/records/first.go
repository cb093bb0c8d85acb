package records

// First returns the first of some records, up to the one that takes their encodings to a number of bytes.
func First[T any](list []T, bytes int) []T {
	for i := range list {
		if bytes -= len(Marshal(&list[i])); bytes <= 0 {
			return list[: i+1 : i+1]
		}
	}
	return list
}
