package gateway

import "levee.example/levee/internal/server/rpc"

// objectScanner finds the end of a JSON object, and counts its structure before any of it is decoded. It leaves validation to protojson.
type objectScanner struct {
	structure             rpc.RequestStructure
	depth                 int
	isInString, isEscaped bool
}

// scanInput continues with input, and returns how much of it belongs to the object. The first input starts with '{'.
func (s *objectScanner) scanInput(input []byte) (sizeBytes int, isComplete bool) {
	for index, character := range input {
		switch {
		case s.isEscaped:
			s.isEscaped = false
		case character == '"':
			s.isInString = !s.isInString
		case s.isInString:
			if character == '\\' {
				s.isEscaped = true
			}
		case character == ',':
			s.structure.ListElementCount++
		case character == '{' || character == '[':
			s.depth++
			s.structure.MessageCount++
			s.structure.Depth = max(s.structure.Depth, s.depth)
		case character == '}' || character == ']':
			if s.depth--; s.depth == 0 {
				return index + 1, true
			}
		}
	}
	return len(input), false
}
