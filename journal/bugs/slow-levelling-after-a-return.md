# After a server's return, words stood above 1.3x for seconds, or rose past it again

Status: partly fixed
Kind: balance

`verify --listings 12000 --clients 2` had shown spells of up to 6.6 s in which the ratio did not change. `VerifyIT` failed at random, and one of its histories showed
a word within 1.3x after a return, and at 1.54x in the next look.

The rise may have been [late news](unlevel-at-a-return.md#the-test) of earlier writes, but the system allowed a real one too. Writes stayed unchecked until the returning server lacked under 3% of all listings, which a small index that was filled in its absence exceeds. They now claim
their room from its return if it has its groups and lacks at most 2,000 listings. `WatcherTest` has that rule, and fails without it. A server that lacks more still leaves writes unchecked while it fills, and health yellow.

The standstill was not traced in a running cluster. The code had four ways to cause one, and all are closed for a word that is over its limit, by [its aim](stuck-words.md):

- A move had to cut the listing's cost by 40%, and a fruitless search rested for up to 8 s.
- When few moves were wanted, one leader in turn had the duty for 250 ms, whether or not it had a listing to move.
- After a few moves a server did not report for 5 s, and its leaders waited for that report.
- The planner took the cap of a word near the floor to be 39, where the gate allowed 41.

Afterwards that command, with 14 kills, pauses, restarts, cuts and redefinitions, had 5 of 240 healthy looks above 1.3x. Each was alone, and [at a return](unlevel-at-a-return.md).

One standstill remains unexplained. In 1 of 33 runs of `VerifyIT`'s command, a word stood at 1.38x for 5 s while health was yellow, writes claimed their room, and other listings moved. It fell 6 s after a
batch of 500 moves, which is when those listings may move again. That fits, but the history has no counts by server to prove it. Shortening the 6 s would make slow searches start again, and was not tried.
`VerifyIT.noHealthyLookIsAboveTheLimitEvenAtAServersReturn` fails for it as for any excess at a return.

It costs writes a short wait just after a return.
