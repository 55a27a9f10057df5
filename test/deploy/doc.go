// Package deploy checks the files in deploy/ against the levee binary.
package deploy
