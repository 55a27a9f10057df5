// Package objectstore keeps named objects in a directory or an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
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
	// OpenRanges is OpenObject for random access.
	OpenRanges(ctx context.Context, name string) (RangeReader, error)
	// ListObjects returns the names in directory in ascending order, each starting with directory and a slash.
	ListObjects(ctx context.Context, directory string) ([]string, error)
	// DeleteObject also accepts a name that is not in use.
	DeleteObject(ctx context.Context, name string) error
}

// RangeReader reads any part of an object. It is safe for concurrent use.
type RangeReader struct {
	*io.SectionReader
	io.Closer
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

// CheckLocation refuses a location that is probably not the intended one. Open accepts it, so that its objects can still be read.
func CheckLocation(location string, hasS3Endpoint bool) error {
	bucketPath, isBucket := strings.CutPrefix(location, "s3://")
	switch {
	case strings.TrimSpace(location) != location || strings.ContainsFunc(location, func(character rune) bool { return !unicode.IsGraphic(character) }):
		return errors.New("it has a control character, or white space at an end")
	case strings.Contains(location, "$(") || strings.Contains(location, "${") || strings.HasPrefix(location, "$"):
		return errors.New("it has a variable that was not expanded")
	case isBucket && slices.ContainsFunc(strings.Split(strings.TrimRight(bucketPath, "/"), "/"), func(name string) bool { return name == "" || name == "." || name == ".." }):
		return errors.New(`its path has a segment that is empty, "." or ".."; expected s3://BUCKET/PREFIX`)
	case !isBucket && (hasS3Endpoint || strings.HasPrefix(strings.ToLower(location), "s3:")):
		return errors.New("it would be a local directory; for a bucket, expected s3://BUCKET/PREFIX")
	}
	return nil
}
