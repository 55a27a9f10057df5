package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucketStore has the objects of an S3 bucket whose keys start with prefix.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

// openBucket takes credentials from the AWS_ variables, or from the shared credentials file. It contacts only endpoint.
func openBucket(bucketPath, endpoint string) (*bucketStore, error) {
	server, err := url.Parse(endpoint)
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || strings.Trim(server.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint is %q; expected https://HOST or http://HOST, with an optional port", endpoint)
	}
	transport, err := newTransport(server.Scheme == "https", stallTimeout)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(server.Host, &minio.Options{
		Secure: server.Scheme == "https", Transport: transport, Region: os.Getenv("AWS_REGION"),
		Creds: credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
	})
	if err != nil {
		return nil, err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimRight(bucketPath, "/")+"/", "/")
	return &bucketStore{client: *client, bucket: bucket, prefix: prefix}, nil
}

func (b *bucketStore) CreateObject(ctx context.Context, name string, content *io.SectionReader) error {
	// More servers support the condition on a single request than on a multipart upload.
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, content, options)
}

func (b *bucketStore) ReplaceObject(ctx context.Context, name string, content *io.SectionReader) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (b *bucketStore) putObject(ctx context.Context, name string, content *io.SectionReader, options minio.PutObjectOptions) error {
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, content, content.Size(), options)
	return b.describeError(name, err)
}

func (b *bucketStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
	return content, b.describeError(name, err)
}

func (b *bucketStore) OpenRanges(ctx context.Context, name string) (RangeReader, error) {
	info, err := b.client.StatObject(ctx, b.bucket, b.prefix+name, minio.StatObjectOptions{})
	if err != nil {
		return RangeReader{}, b.describeError(name, err)
	}
	cache := newBlockCache(info.Size, func(block []byte, offset int64) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+int64(len(block))-1); err != nil {
			return err
		}
		content, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
		if err == nil {
			_, err = io.ReadFull(content, block)
			err = errors.Join(err, content.Close())
		}
		return b.describeError(name, err)
	})
	return RangeReader{io.NewSectionReader(cache, 0, info.Size), io.NopCloser(nil)}, nil
}

func (b *bucketStore) ListObjects(ctx context.Context, directory string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, b.describeError(directory, object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	// Some servers, such as S3's directory buckets, list in no order.
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, ctx.Err()
}

func (b *bucketStore) DeleteObject(ctx context.Context, name string) error {
	return b.describeError(name, b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucketStore) describeError(name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.bucket, b.prefix, name, err)
}
