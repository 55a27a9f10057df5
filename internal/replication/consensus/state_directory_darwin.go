package consensus

// isVolatileDirectory is false, because macOS has neither containers nor memory-backed home directories.
func isVolatileDirectory(string, int) (bool, error) { return false, nil }
