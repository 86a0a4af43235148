package s3

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"driftwood/internal/localnet/localtest"
)

// Each script copies the course "data" to the folder $1. The large file makes both clients ask for ranges.
var clients = map[string]string{
	"rclone": `rclone copy --config /dev/null --s3-provider Other --s3-endpoint "$ENDPOINT" --s3-region us-east-1 --s3-list-chunk 2 \
		--s3-access-key-id any --s3-secret-access-key any --multi-thread-cutoff 1M --retries 1 :s3:data/@editions "$1/@editions"`,
	"boto3": `/usr/bin/python3 - "$1" <<END
import boto3, os, sys
s3 = boto3.client("s3", endpoint_url="$ENDPOINT", region_name="us-east-1", aws_access_key_id="any", aws_secret_access_key="any")
s3.head_bucket(Bucket="data")
for item in s3.get_paginator("list_objects_v2").paginate(Bucket="data", Prefix="@editions/", MaxKeys=2).search("Contents"):
    path = os.path.join(sys.argv[1], item["Key"])
    os.makedirs(os.path.dirname(path), exist_ok=True)
    s3.download_file("data", item["Key"], path)
END`,
}

func TestRealClientsCopyADataset(t *testing.T) {
	network, dataset := localtest.Start(t, 3), t.TempDir()
	if exec.Command("sh", "-c", "command -v rclone && /usr/bin/python3 -c 'import boto3'").Run() != nil {
		t.Skip("needs rclone and python3-boto3: `make test` installs them")
	}
	reader := network.Grow(1, "--public", "127.0.0.1:0")[0]
	for name, size := range map[string]int{"gauges.bin": 9 << 20, "gauges/a+b 50% é&.csv": 100, "gauges/year=2027/empty": 0, "z.html": 5} {
		path, content := filepath.Join(dataset, name), make([]byte, size)
		rand.Read(content)
		os.MkdirAll(filepath.Dir(path), 0o777)
		os.WriteFile(path, content, 0o666)
	}
	result := network.Program.Run(t, "", "publish", dataset, "--name", "data", "--api", network.Nodes()[0].API)
	status, err := reader.Client.Status(t.Context())
	if result.Code != 0 || err != nil {
		t.Fatal(result, err)
	}
	for name, script := range clients {
		for _, port := range []string{"http://" + reader.API, status.PublicURL} {
			command := exec.CommandContext(localtest.Context(t), "sh", "-ec", script+"\n"+`diff -r "$1"/@editions/edition-1-* "$2"`, "sh", t.TempDir(), dataset)
			command.Env = []string{"ENDPOINT=" + port + "/s3", "AWS_EC2_METADATA_DISABLED=true", "HOME=" + t.TempDir(), "PATH=" + os.Getenv("PATH")}
			output, err := command.CombinedOutput()
			if err != nil {
				t.Errorf("%s at %s: %v\n%s", name, port, err, output)
			}
		}
	}
}
