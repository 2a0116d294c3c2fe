package io.evenkeel.index.facet;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.wire.Hashes;
import java.util.BitSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * Hashes the values that some matches have in a field. A number is hashed as itself, not as text.
 */
final class DistinctValues {
  private final int most;
  private LongHashSet hashes = new LongHashSet();

  /** A hash above this is not among the smallest {@code most}, and is not kept. */
  private long ceiling = Long.MAX_VALUE;

  private DistinctValues(int most) {
    this.most = most;
  }

  private void add(long hash) {
    if (hash <= ceiling && hashes.add(hash) && hashes.size() > 2 * most) {
      long[] smallest = finish().hashes();
      hashes = LongHashSet.from(smallest);
      ceiling = smallest[most - 1];
    }
  }

  private AggPartial.Distinct finish() {
    return AggPartial.Distinct.of(hashes.toArray(), most);
  }

  /** {@code anyLacks} says whether to add the plan's {@code missing}. */
  static AggPartial.Distinct of(
      AggPlan.Distinct plan, Matches matches, boolean anyLacks, Scratch scratch) {
    var hashes = new DistinctValues(plan.mostHashes());
    scratch.budget.spend(matches.size() / 8);
    if (plan.numeric()) {
      Facets.forEachNumber(plan.field(), matches, scratch, (number, _) -> hashes.add(hash(number)));
    } else {
      matches.parts().forEach(part -> addKeywords(plan.field(), part, hashes, scratch));
    }
    if (anyLacks && plan.missing() != null) {
      hashes.add(plan.numeric() ? hash(Long.parseLong(plan.missing())) : Hashes.of(plan.missing()));
    }
    return hashes.finish();
  }

  private static long hash(long number) {
    return Hashing.komihash5_0().hashLongToLong(number);
  }

  private static void addKeywords(
      String name, Matches.Part part, DistinctValues hashes, Scratch scratch) {
    TermField field = part.segment().terms(name);
    if (field == null) {
      return;
    }
    var seen = new BitSet(); // By a keyword's number plus one.
    for (int from = 0, step = part.stepFor(field); from < part.size(); from += step) {
      IntsRef keywords =
          field.keywords(part.slots(), from, Math.min(part.size(), from + step), scratch.tokens);
      scratch.budget.spend(keywords.length / 8);
      for (int i = 0; i < keywords.length; i++) {
        seen.set(keywords.ints[keywords.offset + i]);
      }
    }
    for (int next = seen.nextSetBit(1); next > 0; next = seen.nextSetBit(next + 1)) {
      scratch.budget.spend(1);
      BytesRef keyword = field.term(next - 1, scratch.bytes);
      hashes.add(Hashes.of(keyword.bytes, keyword.offset, keyword.length));
    }
  }
}
