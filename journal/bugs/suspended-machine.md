# A suspended machine could answer on an ended lease

Status: fixed
Kind: lost data

**Found by** the manual, which admitted it.

**How it showed.** It was never shown on a cluster, for lack of a machine to suspend. A server that wakes would show deleted listings for what was left of its lease.

**Cause.** Leases were timed by `System.nanoTime`, which is `CLOCK_MONOTONIC` and stops during a suspension.

**Fix.** Every loop reads `CLOCK_BOOTTIME`, through `BootClock`. The remaining uses of `System.nanoTime` in nodes time requests and sockets, and none is compared with a loop's clock.
If a hypervisor stops all its guest's clocks, nothing on the guest can tell, short of a round trip for each read.

**Test.** `SuspendedMachineTest` runs a loop in a time namespace whose boot clock is a day ahead.

**Cost.** A foreign call for each reading of the clock, in place of an intrinsic.
