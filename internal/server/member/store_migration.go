package member

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"levee.example/levee/internal/storage/datadir"
	"levee.example/levee/internal/storage/migrate"
)

// migrateGeneration converts the files that an earlier release has left in generation. It follows inspectGeneration.
func (m *Member) migrateGeneration(generation datadir.Generation) error {
	startTime := time.Now()
	logStart := sync.OnceFunc(func() { m.logger.Info("migrating the files of an earlier release", "directory", generation.StorePath) })
	result, err := migrate.MigrateStore(migrate.Options{
		FS: m.storage.disk.WrapFS(vfs.Default), Generation: generation, Format: m.storage.storedFormat, Revision: m.storage.storedRevision,
		RunStep: func(step func() error) error { logStart(); return step() },
	})
	if err != nil {
		return err
	}
	if result.CopiedFileCount > 0 {
		m.logger.Info("migrated the files of an earlier release", "file_count", result.CopiedFileCount, "size_bytes", result.CopiedBytes, "duration", time.Since(startTime))
	}
	if result.RequiredFreeBytes > 0 {
		m.logger.Warn("the migration of a value file needs more free disk space; the next start tries again", "required_bytes", result.RequiredFreeBytes)
	}
	return nil
}
