# A server's overhead still grows with servers and waiting writes

Status: open
Kind: other

**Found by** [the scale simulator](../scale-simulator.md). The figures are from its tests, with one seed. No answer is wrong.
Searches' overhead grew too, threefold from 1 router to 50, until [routers became the relays](../routers-as-relays.md).

| How it shows | Cause | Test |
|---|---|---|
| Under writes, the mean server has had 730 kB a second among 288 and 440 among 48. At another commit they were equal. | Six censuses in 10 s against three. Any one server that lacks room starts a census for all. | `MoreServersTest.writesCostTheMeanServerNoMoreBytesOrWork` |
| A first load of 12 servers stores 2,500 listings a second with 3,000 in flight, and 1,800 with 12,000. That is near the test's line of 80%, which one commit passed. | Not proved. On 12 servers the replication loop takes most of each core. | `MoreWaitingTest.moreWaitingWritesSlowNoLoad` |

**To avoid it,** keep few bulks in flight until a new index has some thousands of listings on each server.
