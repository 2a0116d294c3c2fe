# After a spell of slow pings, a relay waits for a frozen server

Status: fixed
Kind: other

**Found by** the fault simulator, in a seed with late writes.

**How it showed.** The network was slow for 7 s, and a server froze 8 s later. A search took over 500 ms, and was complete.

**Cause.** A relay's only request went to that server, so there was no other to compare it with. Such a request is hedged once its server is suspect, or after 750 ms.
The slow spell had raised both the usual time of a ping and the factor for false alarms, of up to 28. Their product was over half a second.

**Fix.** That factor takes a ping's allowance to 300 ms at most. Twice the usual time is still allowed.

**Test.** `FailureDetectorTest.aFrozenPeerIsSoonSuspectHoweverSlowThePingsHaveBeen`, which failed before.

**Cost.** On starved machines, a peer whose ping takes over 300 ms is gone round sooner. That was not timed.
