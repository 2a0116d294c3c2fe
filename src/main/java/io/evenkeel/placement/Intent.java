package io.evenkeel.placement;

import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.rule.Charge;
import io.evenkeel.replication.Placer;
import java.util.Map;

/**
 * A write that its leader has placed, and has not logged yet.
 *
 * @param claims the room that it needs, by server
 * @param charge its entry among the leader's changes in flight
 */
record Intent(Placer.Step step, int server, Map<Integer, Claim> claims, Charge charge) {}
