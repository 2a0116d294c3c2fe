package io.evenkeel.fanout;

/** How many searches a second some routers are being offered, whether they admit them or not. */
record Demand(long perSecond, int routers) {
  static final Demand NONE = new Demand(0, 0);

  Demand plus(Demand other) {
    return new Demand(perSecond + other.perSecond, routers + other.routers);
  }

  Demand minus(Demand other) {
    return new Demand(perSecond - other.perSecond, routers - other.routers);
  }
}
