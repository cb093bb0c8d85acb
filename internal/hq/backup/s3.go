package backup

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/windsnap/windsnap/internal/base/settings"
)

// callLimit ends a call that hangs. With all its transfers at once, a backup needs about 1 Mbps to stay within it.
const callLimit = 10 * time.Minute

// Listed is what a Store says of an object.
type Listed struct {
	Stored time.Time
	Size   int64
}

// Store keeps whole objects by name.
type Store interface {
	// List returns the objects of a folder, by their names within that.
	List(ctx context.Context, folder string) (map[string]Listed, error)
	// Get returns fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	Put(ctx context.Context, name string, data []byte) error
	Delete(ctx context.Context, name string) error
}

// s3 is a Store that calls only the server of its settings, with only their keys.
type s3 struct {
	client         *minio.Client
	bucket, folder string
}

func newS3(set settings.Bucket) (Store, error) {
	server, bucket, folder, err := set.Place()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(server.Host, &minio.Options{
		Creds: credentials.NewStaticV4(set.AccessKey, set.SecretKey, ""), Secure: server.Scheme == "https", Region: set.Region,
	})
	return &s3{client, bucket, folder}, err
}

func (s *s3) List(ctx context.Context, folder string) (map[string]Listed, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	stored := map[string]Listed{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.folder + folder, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		stored[strings.TrimPrefix(object.Key, s.folder+folder)] = Listed{object.LastModified, object.Size}
	}
	return stored, ctx.Err()
}

func (s *s3) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	object, err := s.client.GetObject(ctx, s.bucket, s.folder+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return data, err
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	_, err := s.client.PutObject(ctx, s.bucket, s.folder+name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true})
	return err
}

func (s *s3) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return s.client.RemoveObject(ctx, s.bucket, s.folder+name, minio.RemoveObjectOptions{})
}
