// Package objectstore keeps named objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"io"
	"strings"
)

// Store is a set of objects, each of which appears atomically and durably. Names are relative and slash-separated.
// It is safe for concurrent use.
type Store interface {
	// CreateObject returns fs.ErrExist if the name is in use.
	CreateObject(ctx context.Context, name string, content *io.SectionReader) error
	// ReplaceObject also accepts a name that is not in use.
	ReplaceObject(ctx context.Context, name string, content *io.SectionReader) error
	// OpenObject returns fs.ErrNotExist if the name is not in use.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// ListObjects returns the names in directory in ascending order, each starting with directory and a slash.
	ListObjects(ctx context.Context, directory string) ([]string, error)
	// DeleteObject also accepts a name that is not in use.
	DeleteObject(ctx context.Context, name string) error
}

// Open returns the store at location, which is a directory or s3://BUCKET/PREFIX. s3Endpoint is the URL of that bucket's server.
func Open(location, s3Endpoint string) (Store, error) {
	if bucketPath, isBucket := strings.CutPrefix(location, "s3://"); isBucket {
		return openBucket(bucketPath, s3Endpoint)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, errors.New("expected a directory or s3://BUCKET/PREFIX")
	}
	return directoryStore(location), nil
}
