# The bucket `s3` read another course

**Who found it.** An independent test of clients, on real processes of ff820281.

**How it showed.** With an endpoint that lacks `/s3`, boto3 asked a course called `s3` for `algebra/notes.txt`, and got `notes.txt` of the course `algebra`.

**Cause.** Such a request has the same path as one for `algebra` through the endpoint with `/s3`.

**Fix.** The bare title `s3` can no longer be claimed. A course that has it already keeps it, and its S3 clients need the endpoint with `/s3`.

**Cost.** None.

**Test.** `TestNobodyCanClaimTheTitleOfTheS3Gateway`.
