# A server's overhead still grows with routers, servers and waiting writes

Status: open
Kind: other

**Found by** [the scale simulator](../scale-simulator.md). The figures are from its tests, with one seed. No answer is wrong.

| How it shows | Cause | Test |
|---|---|---|
| At 500 searches a second on 48 servers, a server has 470 messages a second with 1 router and 1,390 with 50, and three times the work. | Each router makes its own frames. | `MoreRoutersTest.searchesCostNoMore` |
| The busiest server has 1,540 messages a second among 48 servers, and 5,660 among 288. | Past 256, some servers are also relays and forwarders. | `MoreServersTest.searchesCostTheBusiestServerNoMore` |
| The mean server then has 490 kB a second, against 310. | The same. | `MoreServersTest.searchesCostTheMeanServerNoMoreBytes` |
| Under writes, the mean server has had 730 kB a second among 288 and 440 among 48. At another commit they were equal. | Six censuses in 10 s against three. Any one server that lacks room starts a census for all. | `MoreServersTest.writesCostTheMeanServerNoMoreBytesOrWork` |
| A first load of 12 servers stores 2,500 listings a second with 3,000 in flight, and 1,800 with 12,000. That is near the test's line of 80%, which one commit passed. | Not proved. On 12 servers the replication loop takes most of each core. | `MoreWaitingTest.moreWaitingWritesSlowNoLoad` |

**To avoid it,** use few routers, and keep few bulks in flight until a new index has some thousands of listings on each server.
