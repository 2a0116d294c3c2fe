# A server that kept freezing was never evicted

Status: fixed
Kind: other

**Found by** a tester of the core, before any release had it.

**How it showed.** One server of five froze for 6.5 s, ran for 0.3 s, and so on. Writes to its groups waited out every freeze, for as long as that went on.

**Cause.** [The patience for a server that stutters](k23-starved-servers-are-evicted.md) was whole again for each gap, and each freeze counted as more stuttering.

**Fix.** The 6 s are now one allowance for all of a peer's gaps. A gap spends what it takes beyond 1.5 s, and the allowance is renewed after a minute in which none was needed.
Time that the judge's own stall explains is free, and so is the patience that delays on several machines have earned for everyone. So the rules for a general overload are unchanged.

**Test.** `FailoverTest.patienceRunsOutForAServerThatKeepsFreezing` failed without it. The two tests after it keep the patience that is wanted.
On real processes, writes waited out the first freezes, and from 35 s on took at most 2.6 s. So they did when two servers of one machine froze together.

**Cost.** A server that alone is starved, and keeps stalling for over 1.5 s, is evicted once its allowance is spent.
