# An AWS variable in a node's environment stopped all backups to S3

Status: fixed
Kind: other promise

**Found by** a reviewer, who read the code against the SDK's.

**How it showed.** With `AWS_USE_DUALSTACK_ENDPOINT=true`, registering a repository was a 500. The variable for FIPS did the same, and `AWS_MAX_ATTEMPTS` changed the number of tries.

**Cause.** `S3Blobs` left those three for the SDK to read from the environment.

**Fix.** It states them. Uploads also carry `Content-MD5` now, which the reviewer says a bucket with Object Lock requires. No such bucket was tried.

**Test.** `UploadRequestTest`.
