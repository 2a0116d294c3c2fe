# A healthy server whose rebuild took over five minutes lost its groups

Status: fixed
Kind: other promise

**Found by** a tester, with 14 GB of listings on a server.

**How it showed.** A server came back with an empty disk. After 300 s, five of its groups were given to others, and its copies of them, four fifths done, were thrown away.

**Cause.** `Laggards` counted the time in which a server was in sync nowhere. All of a server's groups are copied side by side, so none is in sync before the end.

**Fix.** From feature level 18, a probe's reply has the pieces that the server has taken, and the steps of the search index that it is building. The five minutes begin again whenever that sum passes its highest. A plain "it has risen" would wait for ever for a failing disk, which starts again and again.

**Limit.** During an upgrade from 0.3.0 the reply lacks the figure, so a search index that takes over five minutes to rebuild still costs its server some groups.

**Test.** `LongRebuildTest`, for copies. Nothing tests the index's part.
