// Package backup tests `levee backup` as a process, against member processes.
package backup
