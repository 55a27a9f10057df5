// Package formats checks that this build reads the data directories and backups of every release.
// testdata/VERSION has those of one release, and what that release answered from them.
// `make format-fixtures` writes them for the current version.
package formats
