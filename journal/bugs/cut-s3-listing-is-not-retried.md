# One broken reply from S3 failed a request

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools, behind a proxy that cut replies short. A restore's request or a sweep got a 500.

**Cause.** The SDK sees half of a bucket's listing as broken XML, which it does not retry.

**Fix.** Its retry strategy includes that failure.

**Test.** `BlobsTest.aListingThatIsCutShortIsAskedForAgain`.

**Cost.** None.
