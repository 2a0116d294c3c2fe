# Rejoining the coordinators with an old or empty disk

Raft assumes that a disk keeps what it acknowledged. The design's trial of MicroRaft 0.9 lost a
committed write in 200 of 200 runs when one holder came back empty or old. It proposed a rule but had
not tried the exchange of reports, snapshots, five members or a crash during a rejoin.
docs/coordinator.md has the rule as built. This is where it departs from the proposal, and what broke.

## Departures

**No stored progress.** The proposal persisted the steps of a replacement. Here each step follows from
the leader's committed roster and is a compare-and-set on it, so a crash just starts again.

**The first start is no special case.** The first-time step writes a store with an empty log, and that
is treated as any old disk. Using it by mistake on one coordinator therefore does no harm.

**Two voters and one lost disk recover by themselves.** A plain restart shrinks three voters to two for
a moment. A disk lost just then left no quorum, and would have needed an operator because of our own
rule. Two voters commit only together, so the survivor has everything and starts a new group. Doing the
same whenever all coordinators have answered was considered and dropped: two unmounted volumes and one
old backup would then wipe two good disks.

**The override is `declare-lost`, sent to running coordinators.** An offline flag that declares a disk
current would be left in a unit file one day.

**Servers mend the map.** After an override the map can be older than the one the servers hold, and
version numbers would be used twice. The leader adopts the servers' newest map and skips a billion.

## Three coordinators keep their identity

At first every restart under a working leader was a replacement: removed, emptied, caught up, promoted.
The trial had shown that to work, and the alternative seemed to cost an election each time. But it leaves
two voters for a while, and if either dies then, the map stands still. `verify` met that at seed 300, and
the newcomer had thrown away the very store that would have made a quorum.

| Option | Cost |
|---|---|
| Shorten the replacement (a log cut every 100 entries, not 1,000) | Built first. The window shrinks, but a partition can hold it open. |
| Resume a term higher | An election on every restart. Not built. |
| Let the survivor of two voters go on with the learner | The learner's disk decides which survivor wins, and it can be old. Not built. |
| Resume in the leader's term | Chosen (09aea04). |

With three, a lead that is confirmed without this member is confirmed by both others. So no later term
exists, and the leader's log holds whatever this disk acknowledged. The member records a vote for itself
in that term, and takes the leader's log as its vote floor. In the simulator either other coordinator can
lose power 10 ms after the restart, and the map goes on. `verify` then ran seed 300 again at a70af4d, and
recovered from all 28 faults. Kinds of fault had been added since, so their order was not the same.

An old disk would stay stuck, since MicroRaft never resends what was acknowledged. The leader notices a
refusal of such entries and starts a new term, so only that case costs an election. Five coordinators
still replace the member: a silent fifth may be a candidate that holds a forgotten vote, and they have a
voter to spare.

What remains is a restart while another is down. The survivor cannot know that the two did not commit
something without it, so it waits.

## What broke

| Found by | What happened | Fix |
|---|---|---|
| Simulator, 1 seed in 2,000 | Five members resumed one after another, each a term above the last. The two with the best log had the lowest terms. MicroRaft learns no term from a refused pre-vote, and the vote floor silenced the others. No leader, for ever. | A leaderless member takes the highest term that a survey reports. |
| Simulator, 5 seeds in 40,000 | MicroRaft counts a learner's replies when it decides whether its quorum is alive. A leader left with only a learner never stepped down, and never answered the read that a survey needs. | We watch the voters ourselves and restart the node. |
| Real processes | `declare-lost` within a second of the loss was dropped, because the survivor still believed in its leader. | An excuse stands until the removal has committed. |

The first fix for the second fault was wrong. It only put a timeout on the read, which was all that the first two seeds showed.
Three more then showed the learner still believing in that leader and never acting. The simulated tests
of the override had all waited 15 s before giving it, which is why they missed the third.

## A full disk

A failed write used to end the process, on the theory that a supervisor restarts it. On separate machines a
disk was full for a moment, the servers on it recovered, and the coordinator stayed dead. When a zone then lost
power, most answers were incomplete for 90 s. A restart would not have been enough either, since it waits for
every other coordinator. So the process now stays up and rewrites its store from memory (4f86e22). It has been
running throughout, so it needs no survey.

## Failover must beat the lease

MicroRaft's heartbeat settings are whole seconds, and we began with a 1 s period and a 2 s timeout.
That seemed enough, since no search passes through a coordinator. But a machine holds a server too, and
its neighbours' leases end 2.5 s after it dies unless it is evicted first. Simulated loss of a zone
together with the leading coordinator, 40 seeds:

| | Runs in which some group had nobody to answer | For |
|---|---|---|
| 1 s period, 2 s timeout, first retry after 1 s | 11 | 10 ms in six, 2.0 to 2.3 s in five |
| 250 ms, 1 s, first retry after 250 ms | 0 | |

The library is handed a clock that runs four times too fast. The price is an election whenever the
leader's loop, which also waits for fsync, stalls for a second. `OutageTest` holds the result.
