package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.wire.Codec;
import java.util.List;

/**
 * Plans that travel together. They are encoded once, however many servers they go to.
 *
 * @param costly whether they run apart from the cheap ones, see {@link PlanCost}
 */
record Frame(long mapVersion, boolean costly, byte[] encodedPlans) {
  private record Plans(List<Plan> plans) {}

  private static final Codec<Plans> CODEC = Codec.of(Plans.class);

  static Frame of(long mapVersion, boolean costly, List<Plan> plans) {
    return new Frame(mapVersion, costly, CODEC.encode(new Plans(plans)));
  }

  List<Plan> decodePlans() {
    return CODEC.decode(encodedPlans).plans;
  }
}
