# A listing's keyword could forge lines in servers' logs

Status: fixed
Kind: security

**Found by** a tester of crashes and access.

**How it showed.** A keyword with a line break, which made writes wait for balance, put a line of the client's own and a raw escape code in the logs.

**Cause.** Words were logged as they are. So are ids, index names and exceptions' messages, in many places.

**Fix.** A node's standard error escapes control characters in every line that it is given (`LogLines`), and cuts a line at 16,384 characters. Quoting at each call would miss the next one.

**Test.** `LogLinesTest`.

**Cost.** None.
