package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;

/** Credit for tests that have no servers. */
public final class Credits {
  private Credits() {}

  /** That of a router whose servers have told it these figures, in searches a second. */
  public static Credit of(Clock clock, int capacity, int otherRouters, int othersDemand) {
    var credit = new Credit(clock, Lane.CHEAP);
    credit.heard(new Load(capacity, 0, new Demand(othersDemand, otherRouters)));
    return credit;
  }

  /** That of the only router of servers that have work for that part of their time. */
  public static Credit of(Clock clock, int capacity, float busy) {
    var credit = new Credit(clock, Lane.CHEAP);
    credit.heard(new Load(capacity, busy, Demand.NONE));
    return credit;
  }
}
