package auth

// GetRootIdentity returns the user root, who exists and has the root role whenever Auth is enabled. No password change ends it.
func GetRootIdentity() Identity { return Identity{Name: rootName} }
