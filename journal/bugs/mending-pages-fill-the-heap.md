# Mending a group of well-compressed listings filled the heap

Status: fixed
Kind: crash or hang

**Found by** reading where a row's size still stood for its listing's, once sources were compressed. No release had it.

**How it showed.** 4,000 listings shared a template of 95 KB, and each of three servers had one bad byte. Each rescue read 3,999. Then a server ran out of heap as it answered another's mending, and the group stayed down.

**Cause.** A page for mending ended at 512 KiB of rows, but is sent as JSON. These rows had 250 bytes each, so a page came to 200 MB.

**Fix.** A page counts its listings as they are sent.

**Test.** `CompressionTest.aPageForMendingIsMeasuredAsItIsSent`.
