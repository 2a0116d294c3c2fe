# A test expected a word's name to go at the instant that its bulk ended

Status: fixed
Kind: test

**How it showed.** A test of drains in `LeavingServersIT` failed once in CI, before its drain. Health already named the word.

**The first cause.** The word's best spread is 1.25x, so it can be excused part-way through the bulk, with no room for one more listing. It stays named while writes have lately waited for it,
and then [until its caps have fallen](excused-word-loses-its-name-early.md). The test looked once, straight after the bulk.

**The second.** We thought that a short wait would do. But in 96 runs, one name went after 1.4 s, and three stayed for over a minute. The test took any 400 ids from one server's twelve groups.
In about 4% of layouts a neighbour shares three or fewer of those, and may be unable to take its quarter. The word is then rightly named. That rate fits, but we did not read the failed runs' layouts.

**Fix.** The test takes 100 ids that each of the four servers can serve, requires the name to go, and only then drains a server. It still requires the name at the instant that the drain starts.
