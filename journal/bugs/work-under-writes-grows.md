# A server's work under writes grew with the cluster

Status: fixed
Kind: other promise

**Found by** `MoreServersTest.writesCostTheMeanServerNoMoreBytesOrWork`.

**How it showed.** With two writes a second for each server, the mean server used 38.1 ms of CPU a second among 48 servers, and 57.5 among 288. The limit is 1.5 times the first figure, or 57.1.

**Cause.** The simulator's figures by thread put 16 of the 19 ms on `word-counts` and `move-plans`. The ordering of writes and the memory checks had been suspected, but `replication` used 1.1 ms in both runs.
Two kinds of work went through all listed words more often in the larger cluster.

- A server recalls its loans when a word becomes scarce anywhere. Every leader then got a new loan, even one that had not used its last. There were 3.7 times as many loans for the same writes.
- After any report, a leader read the counts of all the servers that it watches to find the warm words.

**Fix.** A leader that has written nothing under a recalled loan gets no new one until it next writes. A leader also keeps an upper bound of each word's counts, and reads only new reports and the words whose bounds are warm. It finds the same words as before.

Making each loan cheaper was rejected, since their number would still grow with the cluster.

**Test.** `MoreServersTest`, and `PassesTest.aRecalledLoanIsRenewedOnlyIfItWasUsed`.

**Cost.** After such a recall, that leader's writes to the server ask for room, in one round trip, until it has borrowed again. It does so at its first write a second or more later. A leader keeps four more bytes for each listed word.
