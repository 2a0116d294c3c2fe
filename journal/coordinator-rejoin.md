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

Keeping the old identity under a working leader, by raising the term, would save the replacement. It
costs an election on every restart, and the trial had shown the other way to work, so it was not built.

## What broke

| Found by | What happened | Fix |
|---|---|---|
| Simulator, 1 seed in 2,000 | Five members resumed one after another, each a term above the last. The two with the best log had the lowest terms. MicroRaft learns no term from a refused pre-vote, and the vote floor silenced the others. No leader, for ever. | A leaderless member takes the highest term that a survey reports. |
| Simulator, 5 seeds in 40,000 | MicroRaft counts a learner's replies when it decides whether its quorum is alive. A leader left with only a learner never stepped down, and never answered the read that a survey needs. | We watch the voters ourselves and restart the node. |
| Real processes | `declare-lost` within a second of the loss was dropped, because the survivor still believed in its leader. | An excuse stands until the removal has committed. |

The first fix for the second fault was wrong. It only put a timeout on the read, which was all that the first two seeds showed.
Three more then showed the learner still believing in that leader and never acting. The simulated tests
of the override had all waited 15 s before giving it, which is why they missed the third.

A rejoin leaves three coordinators with no voter to spare. On real processes one with 800 log entries
to fetch had not caught up after 2.4 s, a second died just then, and the map stood still until it
returned. MicroRaft finds a new member's place by walking back one entry per round trip, the likely
cause. The log is now cut every 100 entries, not 1,000. That should shorten the window and does not
close it; the new length has not been measured.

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
