# Reading an id whose write is in flight

## The problem

A follower with a write in its log, and no word of its commit, could not answer for that id: the leader
might have shown the write, or might still be showing the old version. When the leader died, such ids
were unreadable until the next leader committed. `verify` saw searches of 2.6 to 3.1 s in 3 of 14 kills,
against a target of 500 ms, and a hit that waits 4 s is left out.

## Followers vouch for what they all hold

The first idea was to ask the other followers. If one lacks the write, nobody has shown it. If all have
it, they could vouch for it and show it, provided that the leader asks one of them before it shows the
old version again. We worked this through on paper and did not build it, because it shows a write that is
not committed:

- The leader sends an entry before its own fsync. Suppose both followers vouch, one is evicted, the
  leader loses power and the other's disk is lost. Recovery then asks only those two, and a write that a
  client has seen is gone. Sending after the fsync closes that, and adds an fsync to every write.
- A joiner, a new leader and a removed member each need a rule of their own about what was vouched for.
- The leader, which answers most reads, would have to wait or ask for every id in flight.

## Two members know the commit

Chosen (a70af4d). The doubt is moved one step later, to where the write is safe on every disk.

1. The leader shows a committed write only once a follower has reported applying it. That report is sent
   anyway, and comes before the acknowledgement, so no acknowledged write waits.
2. A member in doubt asks the others for their commits. Two knew of anything that was shown, so hearing
   from all but one is enough. It then knows too, and is itself a second witness.

"The others" must span every set since the last one that committed. Otherwise the two who are left after
an eviction would each think that they need ask nobody. A member that has missed a set, or whose log was
replaced by a copy, does not answer until a set commits again.

No message is added to a write. A read pays one round trip only when it meets a write in flight at a
follower. In a set of two the follower asks nobody, so even a lone survivor can answer.

## Checking it

`FailoverTest` freezes each member at each half millisecond of a write. Every read is answered within
100 ms of simulated time, and none goes back. The fault simulator now chases writes with reads, and each
part of the rule was removed in turn:

| Removed | Seeds of 400 that showed an older version |
|---|---|
| The leader's wait for a witness | 3 |
| The poll | 11 |
| The earlier sets | 22 |
| The refusal after a missed set | 2 |
