package io.evenkeel.index;

import com.carrotsearch.hppc.BitMixer;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Partial;
import io.evenkeel.wire.Codec;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Small answers to recent plans, over listings that never change. A plan has one place here, which
 * it takes from whichever had it. Thread-safe.
 */
final class RecentAnswers {
  private static final int PLACES = 1024;
  private static final int MAX_HITS = 40;
  private static final int MAX_BUCKETS = 200;

  private static final int MAX_PLAN_BYTES = 2048;
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  private record Answer(int hash, Plan plan, Partial partial) {}

  private final AtomicReferenceArray<@Nullable Answer> places = new AtomicReferenceArray<>(PLACES);

  /** The hash last offered to each place. Threads may lose each other's. */
  private final int[] offered = new int[PLACES];

  /** Reads only what most often tells plans apart, as a whole hash costs 4% of a search. */
  static int hash(Plan plan) {
    int shape = plan.topN() + 31 * (plan.aggs().size() + 31 * plan.sort().size());
    return BitMixer.mix(31 * (31 * shape + plan.after().hashCode()) + hash(plan.query()));
  }

  private static int hash(Node node) {
    return switch (node) {
      case Node.Term n -> n.text().hashCode();
      case Node.Bool n -> hash(n.must()) + 3 * hash(n.should()) + 5 * hash(n.filter());
      case Node.DisMax n -> hash(n.choices());
      default -> node.hashCode();
    };
  }

  private static int hash(List<Node> nodes) {
    int hash = 0;
    for (int i = 0; i < nodes.size(); i++) {
      hash = 31 * hash + hash(nodes.get(i));
    }
    return hash;
  }

  @Nullable Partial get(Plan plan, int hash) {
    Answer answer = places.get(Math.floorMod(hash, PLACES));
    return answer != null && answer.hash() == hash && answer.plan().equals(plan)
        ? answer.partial()
        : null;
  }

  /** Keeps a small answer to a small plan. Measuring them is left until the plan has come twice. */
  void put(Plan plan, int hash, Partial partial) {
    int place = Math.floorMod(hash, PLACES);
    if (offered[place] != hash) {
      offered[place] = hash;
      return;
    }
    int buckets = 0;
    for (AggPartial facet : partial.aggs()) {
      buckets +=
          switch (facet) {
            case AggPartial.Terms t -> t.subs().isEmpty() ? t.counts().length : MAX_BUCKETS;
            case AggPartial.Buckets b -> b.subs().isEmpty() ? b.counts().length : MAX_BUCKETS;
            case AggPartial.Stats _ -> 1;
          };
    }
    if (partial.hits().size() <= MAX_HITS
        && buckets < MAX_BUCKETS
        && PLANS.encode(plan).length <= MAX_PLAN_BYTES) {
      places.set(place, new Answer(hash, plan, partial));
    }
  }
}
