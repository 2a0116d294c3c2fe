# Under an expiry feed, a search came back short and named healthy servers

Status: fixed
Kind: wrong answer

**Found by** searching for the oldest listings while eight clients deleted the oldest, with no fault.

**How it showed.** About half of the searches were a 200 after up to 9 s, usually with no hits, and named every server. A scroll got a 503.

**Cause.** Hits were confirmed against the newest versions, ten at a time. The feed had deleted each ten before they were read, so the page never caught up.

**Fix.** Reading all the candidates at once got past this feed, but the slowest search still took 2 s, and a faster feed would win again.
A search now [shows the versions that it searched](../covers-and-versions.md), so there is no race.

**Tests.** `RunningSearchTest.aPlainPageIsFullThoughAFeedDeletesWhateverComesFirst`.
