# A server's overhead grew with servers

Status: fixed
Kind: other

**Found by** [the scale simulator](../scale-simulator.md). The figures are from its tests, with one seed. No answer is wrong.
Searches' overhead grew too, threefold from 1 router to 50, until [routers became the relays](../routers-as-relays.md).

| How it shows | Cause | Test |
|---|---|---|
| Under writes, the mean server has had 730 kB a second among 288 and 440 among 48. At another commit they were equal. | Six censuses in 10 s against three. Any one server that lacks room started a census for all. With [the bank](../the-bank.md) in their place, it has 231 kB and 48 ms of CPU among 288, and 213 kB and 40 ms among 48. | `MoreServersTest.writesCostTheMeanServerNoMoreBytesOrWork` |

A first load is also [slower than with hashing](../the-bank.md#what-each-change-gained) until a new index has some thousands of listings on each server.
