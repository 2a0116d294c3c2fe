# With six neighbours, a sudden load evicted live servers

Status: fixed
Kind: other

**Found by** `OutageTest.aSuddenLoadThatSilencesManyServersForSecondsSeldomChangesASetAndStartsNoStorm`, once large clusters were laid out in trios.

**How it showed.** When all 30 servers fell silent for up to 5 s, nearly half of 100 seeds evicted some. One seed may.

**Cause.** A server is patient when peers on three machines in two zones are late. It used to have two dozen neighbours. It now has six, often on four machines, so one that came back early could see only two late machines.

**Fix.** Heartbeats name the sender's late neighbours, and a server counts those that its prompt peers name. It goes by its own view of its own neighbours, so small clusters are unchanged.
Lowering the count to two machines was rejected: any two failures would then wait 6 s longer.

**Test.** That one, unchanged.
