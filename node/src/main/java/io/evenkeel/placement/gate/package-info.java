/**
 * Carries claims for room from the leaders that decide changes to the servers that they change.
 *
 * <p>A leader holds a <b>ticket</b> for each claim, from asking until it logs the change or gives
 * the claim back. Each server's <b>desk</b> answers from its ledger, and ends a claim when the
 * change reaches its counts. A refused write waits at its leader, which the desk tells when there
 * is room. Requests may be lost or repeated: that can keep room idle for some seconds, and can
 * never overdraw it.
 */
@NullMarked
package io.evenkeel.placement.gate;

import org.jspecify.annotations.NullMarked;
