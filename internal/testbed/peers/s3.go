package peers

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/windsnap/windsnap/internal/base/must"
)

// S3 starts MinIO on loopback, with new keys and an empty bucket. It returns a file that names those, for backups every 6 s.
func S3(t testing.TB) (file string) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("needs MinIO's server, as in conda-forge's minio-server")
	}
	host, home, user, secret := FreeHost(t), t.TempDir(), rand.Text()[:16], rand.Text()
	cmd := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", host, filepath.Join(home, "data"))
	cmd.Env = []string{"HOME=" + home, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	cmd.Stderr = t.Output()
	must.Do(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It has been killed.
	client := must.Get(minio.New(host, &minio.Options{Creds: credentials.NewStaticV4(user, secret, ""), MaxRetries: 1}))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := client.MakeBucket(t.Context(), "fleet", minio.MakeBucketOptions{})
		if err == nil {
			break
		} else if time.Since(began) > 2*time.Minute {
			t.Fatal(err)
		}
	}
	file = filepath.Join(home, "backup.toml")
	const text = "url = 'http://%s/fleet/windsnap'\naccess_key = '%s'\nsecret_key = '%s'\npassphrase = '%s'\nevery_minutes = 0.1\n"
	must.Do(os.WriteFile(file, fmt.Appendf(nil, text, host, user, secret, rand.Text()), 0o600))
	return file
}
