# A router's rehearsal had a lone client's search shed

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** While the servers were starved and a router rehearsed, a count got "too many searches are waiting".

**Cause.** The rehearsal's 64 searches took the router's credit as clients' do. They also made a lone search that timed out look as if it had shared its time.

**Fix.** `Admission` leaves them out of both.

**Test.** `AdmissionTest.theRoutersOwnSearchesTakeNoClientsPlace`.

**Cost.** During a rehearsal, up to 64 more searches are in hand than the credit pays for.
