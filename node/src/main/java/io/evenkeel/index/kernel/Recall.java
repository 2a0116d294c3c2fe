package io.evenkeel.index.kernel;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.rank.Ranking;
import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.runtime.Platform;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search's dealings with {@link Reuse}. What may be known is its whole query, or else its
 * <em>lead</em>: the words that it narrows by filters, which many more searches share.
 */
final class Recall {
  /** About what a use saves. */
  private static final int USE_MICROS = 48;

  /**
   * Keeping a lead takes longer than the search that it is kept for. So that search must be far
   * from its limit on time, and its filters must leave one slot in so many.
   */
  private static final long LONGEST_MICROS = 100_000;

  private static final int MOST_NARROWING = 8;

  private static final int LONGEST_QUERY_BYTES = 2048;

  /** The first so many are kept at least, where filters may leave only a part of them. */
  private static final int WIDE_DEPTH = 48;

  /** A smaller segment is searched about as quickly as its matches are found again. */
  private static final int LEAST_SLOTS = 4 * Slots.RUN;

  private static final int MOST_HITS = 128;

  /** A query's matches. The search's are those of them that pass {@code rest}, if there is one. */
  record Found(Node query, KnownMatches known, @Nullable Node rest) {}

  private final Reuse reuse;
  private final Plan plan;
  private final int bases;
  private final Choice whole;
  private final @Nullable Choice lead;
  private final long startNanos = Platform.nanoTime();

  private final class Choice {
    final Node query;
    final long fingerprint;
    final boolean affordable;

    /** Whether it may be known, or is worth knowing. */
    final boolean sought;

    byte @Nullable [] bytes;
    boolean used;
    boolean kept;

    Choice(Node query) {
      this.query = query;
      fingerprint = Fingerprints.of(query);
      int standing = fingerprint == Fingerprints.NONE ? 0 : reuse.repeats.standing(fingerprint);
      affordable = Repeats.creditOf(standing) >= reuse.priceMicros();
      sought = affordable || Repeats.isKept(standing);
    }

    @Nullable KnownMatches find(ShownSegment shown, Compiler compiler, Scratch scratch) {
      if (!sought) {
        return null;
      }
      byte[] key = bytes == null ? PlanCodec.encode(query) : bytes;
      bytes = key;
      Segment base = shown.segment();
      KnownMatches known = reuse.find(new Reuse.Key(base, fingerprint, key));
      used |= known != null;
      boolean wanted =
          known == null ? affordable && key.length <= LONGEST_QUERY_BYTES : lacksOrder(known);
      return wanted && isLittleMoreWork(shown, compiler, scratch)
          ? learn(known, key, shown, compiler, scratch)
          : known;
    }

    /** Whether the search reads much of what keeping would. A cover sees little of its bases. */
    private boolean isLittleMoreWork(ShownSegment shown, Compiler compiler, Scratch scratch) {
      int slots = shown.segment().size();
      if (shown.slots().count() < slots / 4 * 3 || whole.fingerprint == Fingerprints.NONE) {
        return false;
      } else if (equals(whole)) {
        return true;
      }
      var mark = scratch.mark();
      Slots passing = scratch.sets.take();
      compiler.compile(besideLead(), shown.segment(), false).match(shown.slots(), passing);
      boolean many = passing.count() >= slots / MOST_NARROWING;
      scratch.release(mark);
      return many;
    }

    private KnownMatches learn(
        @Nullable KnownMatches before,
        byte[] key,
        ShownSegment shown,
        Compiler compiler,
        Scratch scratch) {
      Segment base = shown.segment();
      var mark = scratch.mark();
      Clause clause = compiler.compile(query, base, plan.scored() && plan.topN() > 0);
      Slots all = scratch.sets.take();
      all.setBelow(base.size());
      clause.match(all, all);
      kept |= before == null;
      KnownMatches known =
          before == null
              ? reuse.keep(new Reuse.Key(base, fingerprint, key), new PackedSlots(all))
              : before;
      if (lacksOrder(known)) {
        int depth = Math.max(leastDepth(), all.isWide() ? WIDE_DEPTH : 0);
        known.add(plan, Ranking.first(plan.withTopN(depth), shown, clause, all, scratch));
      }
      scratch.release(mark);
      return known;
    }

    /** Keeping spends the credit, so that a query which the cache drops is not kept every time. */
    void note(int micros) {
      if (kept) {
        reuse.repeats.set(fingerprint, USE_MICROS / 2, true);
      } else if (used) {
        reuse.repeats.add(fingerprint, USE_MICROS, true);
      } else if (fingerprint != Fingerprints.NONE && micros > 0) {
        // However dear, a query has shown that it recurs only once it has come twice.
        reuse.repeats.add(fingerprint, Math.min(micros, reuse.priceMicros() / 2 + 1), false);
      }
    }
  }

  /** Null if nothing of the search could be kept. */
  static @Nullable Recall of(Reuse reuse, Plan plan, List<ShownSegment> segments) {
    int bases = 0;
    for (int i = 0; i < segments.size(); i++) {
      bases += isWorthKnowing(segments.get(i)) ? 1 : 0;
    }
    return bases == 0 || !plan.after().isEmpty() ? null : new Recall(reuse, plan, bases);
  }

  /** A base is in order of owner, so a cover sees few of its runs. */
  private static boolean isWorthKnowing(ShownSegment shown) {
    Segment segment = shown.segment();
    return segment.size() >= LEAST_SLOTS
        && !segment.isGrowing()
        && 2 * Long.bitCount(shown.slots().runs) > Slots.runsOf(segment.size());
  }

  private Recall(Reuse reuse, Plan plan, int bases) {
    this.bases = bases;
    this.reuse = reuse;
    this.plan = plan;
    whole = new Choice(plan.query());
    Node words = plan.query() instanceof Node.Bool bool ? leadOf(bool) : null;
    lead = words == null ? null : new Choice(words);
  }

  /** The clause that gives all the scores, unless a radius leaves too little for it to matter. */
  private @Nullable Node leadOf(Node.Bool bool) {
    if (!bool.should().isEmpty()
        || bool.minimumShould() > 0
        || bool.must().size() > 1
        || Kernel.hasRadius(bool)) {
      return null;
    }
    if (!bool.must().isEmpty()) {
      return bool.must().getFirst();
    }
    Node first = bool.filter().getFirst();
    return plan.scored() || first instanceof Node.NumberRange ? null : first;
  }

  private Node besideLead() {
    var bool = (Node.Bool) plan.query();
    List<Node> filters = bool.filter().subList(1 - bool.must().size(), bool.filter().size());
    return new Node.Bool(List.of(Node.ALL), List.of(), filters, bool.mustNot(), 0);
  }

  /** What is known of the search in a segment, which it may work out now. */
  @Nullable Found find(ShownSegment shown, Compiler compiler, Scratch scratch) {
    if (!(whole.sought || (lead != null && lead.sought)) || !isWorthKnowing(shown)) {
      return null;
    }
    KnownMatches known = whole.find(shown, compiler, scratch);
    if (known != null) {
      return new Found(whole.query, known, null);
    }
    known = lead == null ? null : lead.find(shown, compiler, scratch);
    return lead == null || known == null ? null : new Found(lead.query, known, besideLead());
  }

  private int leastDepth() {
    return plan.topN() + plan.topN() / 2 + 4;
  }

  /** Only the orders that many searches share are kept. */
  private boolean lacksOrder(KnownMatches known) {
    return plan.topN() > 0
        && plan.topN() <= MOST_HITS
        && known.wants(plan, leastDepth())
        && plan.sort().stream()
            .allMatch(key -> key instanceof SortKey.Score || key instanceof SortKey.Numeric);
  }

  /** Credits the query with the time that the search has taken for each base. */
  void end() {
    long took = (Platform.nanoTime() - startNanos) / 1000;
    int micros = took > LONGEST_MICROS ? 0 : (int) took / bases - reuse.cheapMicros;
    whole.note(micros);
    if (lead != null && !whole.used && !whole.kept) {
      lead.note(micros);
    }
  }
}
