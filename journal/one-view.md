# One view for a search of several steps

## The problem

`knn`, `hybrid`, `rescore`, completions, `more_like_this`, words with a low `max_expansions` and collapsed pages with `inner_hits` ask the servers more than once.
Each step saw the listings of its own moment, so an answer could fit no state of the index. Each feature had its own way to tolerate that, and each was wrong.

## The options

| Option | Verdict |
|---|---|
| Servers keep the first step's view for every such search | Not enough. A hedge or the rota gives a share to another member in the next step, which has no such view. Without those and relays, every completion would cost its router a request to each server. |
| Carry the hits' versions, and search again if one has changed | Not enough. It misses a listing that has come nearer than the hits. |
| Run the earlier steps again in the last one's frame, and compare | Right, but under steady edits of the best hits it never ends. |
| Compare, and after a difference start again on held views | Chosen. |

## The design

A parser takes only a *reading* from a preliminary search, such as the set of the nearest ids. The plan and its reading are a *premise*. The last step sends its premises in the same frame as
its own plan, and a frame runs on one view of each share. If every reading is the same again, the answer is what that view alone would have given. An edit that changes no reading costs nothing.

Only that comparison makes an answer right. Held views are there so that it succeeds. So a server may lose one, refuse one or not know of them, and nothing has to be proved about them.
A held view was opened after its search began, so it has every edit that an earlier reply has shown.

The jobs of such a frame equal no other search's. Otherwise a relay could give one of them a new id, and a server could answer the rest from the frame that a stopped relay had sent.

## The cost

Each preliminary search runs twice, which doubles the scan of a `knn` with `k`. A search that writes have upset runs twice in all, the second time without relays or hedges.
Under a feed, a collapsed page of the newest listings is nearly always such a search. This has not been measured on many machines.
