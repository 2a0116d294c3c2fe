# A drain beside a dead machine was accepted, and never ended

Status: fixed
Kind: other promise

**Found by** a tester of the operator's tools.

**How it showed.** Of four machines one was dead. Another was drained, and the dead one declared lost. Half of the groups stayed at two copies though three machines ran.

**Cause.** The coordinators' rule for a drain counts machines that are down.

**Fix.** The router first checks on a confirmed map that enough running machines remain, and names the servers that are down. From feature level 18 the coordinators apply the same check, since two drains that were sent at once could both pass the router's.

**Test.** Three cases of `DrainBesideADownServerTest` failed without it.

**Cost.** Such a drain must wait until the machine is back or another is added.

**Left.** A machine can still die after the check. The drain then waits for a server to be added, as health says.
