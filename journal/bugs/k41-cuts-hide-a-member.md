# Cut links made searches partial though every group could answer

Status: fixed
Kind: availability

**Found by** a review of loosened tests. The harder case of `OneWayCutsTest` lacked its twin's seeds 9 and 24, with no reason given.

**How it showed.** Not in those seeds: both pass, at `2e4dda70` too, and are now in the test. Nor did any of seeds 0 to 399 give an incomplete search,
since that test cuts the links of only one of its two routers. Two of them, 187 and 246, stopped early because some group had no member that could answer, for 20 and 90 ms of the 100 sampled.
That was not traced, and a later tree did not repeat it.

It showed on real processes, with four servers in groups of two and the router's packets to one pair dropped. Searches counted 222 of 400 listings and named both servers.

**Cause.** Writes and refreshes could go round a cut link, but searches could not. A relay and its asker each tried only their own links.

**Fix.** A node that waits for a silent server, or has nobody left to ask for a share, probes that server through three others at a time.
If a probe comes back, the share is asked for that way. It is the last resort, after every member in reach. A dead server answers no probe, so nothing waits longer for one.
The same cut then left all of 14 searches complete: the first in 0.5 s, and the rest in about 0.1 s.

**Test.** `HiddenMembersTest`, without relays, with them, and with a root. All eight cases failed without the fix.

**Cost.** Up to 16 small messages a second from a fan-out for each such server, until the map has it down. A detour passes the answer through one more server.
No message is new.
