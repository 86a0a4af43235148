# S3 clients tripped over four conventions

**How it showed.** s3cmd warned of a wrong MD5 for every file, and downloaded all again at each sync. `mc` could not be given our endpoint. `aws` refused a full name as a bucket. s3fs showed an empty folder as a file. Found by an independent test of the clients.

**Cause.** We had followed S3's reference, and tried only rclone, `aws` and boto3. Clients also rely on what S3 happens to do.

**Fix.** An ETag ends in `-1`, as that of an object in one part, and `partNumber=1` is served. A signed request needs no `/s3`. `-AT-` stands for `@`. An empty folder has the type `application/x-directory`. [The decision](../decisions/listings.md#real-clients) has the alternatives.

**What stays.** botocore refuses a bucket with a real `@` before it sends a request.

**Tests.** `s3/conventions_test.go`.
