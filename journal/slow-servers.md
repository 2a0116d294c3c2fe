# Servers that are alive but cannot keep up

## The problem

Two measurements showed the same gap. A restarted server is in sync before its code is compiled or its
caches are filled, and searches took up to 1,125 ms while it warmed. And on 18 virtual machines of uneven
speed, 72 servers collapsed at 50 searches/s, with a median of 10 s, while 14 of the machines had idle CPU.

Such a server answers probes, so it is not silent. Hedging allows 5% of requests, which is 0.6 of a server
in a cluster of 12. Worse, a hedged request is still sent, so the slow server's queue only grows.

## Options

1. **A larger hedging budget.** It hides the queue without shortening it, and every frame still waits 25 ms.
2. **Warm a server before it rejoins.** That needs recorded searches, and does nothing for a slow machine.
3. **Stop sending to it until it has caught up.** Chosen (74669b1). It is covered like a dead server, a load
   that the cluster must bear anyway. Once it owes nothing it gets frames again, so it is always working and
   warms as fast as it can.

The guards against a storm are that it must be five times behind the median server, and that at most a
quarter are set aside. If covers slow the neighbours, the median rises and nobody more is.

Servers that are all starved together are [another problem](leases-and-eviction.md#incomplete-answers-on-starved-servers).

## What went wrong on the way

- The first version judged each frame. Hedges finished those frames after 25 ms, so the server was never
  found late, and in the test it was sent 295 frames where it had time for 100. It now judges the server's
  own queue.
- With one threshold for owners and relays, a relay that was waiting for a frozen owner lost its duty, and
  the next relay had to find that out again. Relays get 200 ms.
- We took a cover for a fraction of a search, as it reads a fraction of the listings. In a full-size cluster
  a cover of 50,000 listings cost as much as the server's own 200,000: the fixed cost of a search rules. So
  a dead server's shares now go to as few neighbours as possible, four in a cluster of 12 and not eight.
- A frozen server made the cluster look 8% smaller, which set off a recount of terms on all the others: 0.4 s
  of CPU each, just as they began to cover (fixed in 3c1f3be).
