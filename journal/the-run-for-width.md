# The run for width

We had about 240 core-hours. Two cores for each of 2,000 servers would use them up before the machines had started, so each server gets under half a core, for about twelve minutes.

## A trial on three machines

**The question, written before it.** With 18 servers on a machine of eight cores, how long do the start and a first load take, what do the compilers and the tunnels between machines leave for the work, and which rates should the run try?
One machine has no tunnels, and the simulator has no compilers.
