package io.evenkeel.index.facet;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.SmallFacet;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.result.FacetValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts matches by keyword. Each segment numbers keywords in its own way, so all are counted under
 * the numbers of the <em>lead</em>, the base that has most keywords. The few that it lacks are
 * <em>strays</em>. Where they are many, a {@link KeywordMerge} takes over. One thread reuses it.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
public final class KeywordCounter {
  /** A keyword that the lead lacks, and the number of the next one that it has. */
  private record Stray(TermField field, int number, int before, int count) {
    /** It is not kept, since keywords can be long. Notes on many large fields would not fit. */
    FacetValue value() {
      return field.size() > MOST_KNOWN_KEYWORDS
          ? KeywordNotes.read(field, number)
          : field.notes().value(field, number);
    }

    /** Whether it is of the same keyword as another. */
    boolean isOf(Stray other) {
      return before == other.before && value().equals(other.value());
    }
  }

  /** The counts of a field with more would take much room, and save little. */
  private static final int MOST_KNOWN_KEYWORDS = 1 << 16;

  private static final int MOST_STRAYS = 1 << 13;

  final JointCounter joint = new JointCounter();
  private final Scratch scratch;
  private final SearchBudget budget;
  private final OrdinalCounts inLead;
  private final OrdinalCounts inOther;
  private final OrdinalCounts inKnown;
  private final TokenBuffer buffer = new TokenBuffer();
  private final TokenBuffer translated = new TokenBuffer();

  public KeywordCounter(Scratch scratch) {
    this.scratch = scratch;
    budget = scratch.budget;
    inLead = new OrdinalCounts(scratch);
    inOther = new OrdinalCounts(scratch);
    inKnown = new OrdinalCounts(scratch);
  }

  /** Lets go of what is too large to keep, at the end of a search. */
  public void clear() {
    inLead.clear();
    inOther.clear();
    buffer.forget();
    translated.forget();
  }

  /** The buckets are valid until the next call. */
  OrderedBuckets count(AggPlan.Terms plan, Matches matches, List<ShownSegment> view) {
    String name = plan.field();
    TermField lead = lead(name, matches, view);
    if (lead != null && lead.size() > OrdinalCounts.MOST_KEPT) {
      return merged(name, matches);
    }
    inLead.start(lead == null ? 0 : lead.size());
    List<Stray> strays = new ArrayList<>(0);
    for (Matches.Part part : matches.parts()) {
      TermField field = part.segment().terms(name);
      if (field != null
          && lead != null
          && (field == lead || field.notes().isNumberedAs(lead, field))) {
        count(name, field, part, inLead);
      } else if (field != null) {
        inOther.start(field.size());
        if (lead != null && areFew(part, field)) {
          addFew(field, lead, part);
        } else {
          count(name, field, part, inOther);
        }
        if (!translate(field, lead, strays)) {
          return merged(name, matches);
        }
      }
    }
    int size =
        plan.order() == AggPlan.Order.COUNT_DESCENDING
            ? inLead.drain(plan.limit())
            : inLead.drain();
    if (lead != null && strays.isEmpty()) {
      return new TermBuckets(
          inLead.numbers,
          inLead.counts,
          size,
          new TermBuckets.LeftOut(inLead.leftOut, 0),
          n -> lead.notes().value(lead, n),
          lead.notes().sent(lead));
    }
    return withStrays(lead, size, strays);
  }

  private KeywordMerge merged(String name, Matches matches) {
    var merge = new KeywordMerge(scratch);
    for (Matches.Part part : matches.parts()) {
      TermField field = part.segment().terms(name);
      if (field != null && field.size() > 0) {
        inLead.start(field.size());
        count(name, field, part, inLead);
        merge.add(field, inLead);
      }
    }
    return merge;
  }

  /**
   * Unless one base has all the matches, it is chosen among all that are searched. So it is the
   * same from search to search, and the others' {@linkplain KeywordNotes#numberIn numbers in it}
   * stay known. Nested objects are in segments of their own.
   */
  private static @Nullable TermField lead(String name, Matches matches, List<ShownSegment> view) {
    TermField lead = null;
    for (Matches.Part part : matches.parts()) {
      lead = larger(lead, part.segment().terms(name));
    }
    if (lead != null && matches.parts().size() == 1) {
      return lead;
    }
    TermField ofView = null;
    for (int i = 0; i < view.size(); i++) {
      ofView = larger(ofView, view.get(i).segment().terms(name));
    }
    return larger(ofView, lead);
  }

  /** Of those that are numbered in order. The first wins a tie. */
  private static @Nullable TermField larger(@Nullable TermField lead, @Nullable TermField other) {
    return other != null
            && other.isNumberedInOrder()
            && (lead == null || other.size() > lead.size())
        ? other
        : lead;
  }

  private void count(String name, TermField field, Matches.Part part, OrdinalCounts tally) {
    var key = new SmallFacet.Key(name, List.of());
    KnownCounts known = field.size() > MOST_KNOWN_KEYWORDS ? null : part.known(key);
    if (known == null) {
      count(name, field, part, 1, tally);
      return;
    }
    KnownCounts.Tally all = known.find(key);
    if (all == null) {
      inKnown.start(field.size());
      count(name, field, part, 1, inKnown);
      count(name, field, part.unmatched(), 1, inKnown);
      int size = inKnown.drain();
      all =
          known.add(
              new KnownCounts.Tally(
                  key, Arrays.copyOf(inKnown.numbers, size), Arrays.copyOf(inKnown.counts, size)));
    }
    for (int i = 0; i < all.numbers().length; i++) {
      tally.add(all.numbers()[i], all.counts()[i]);
    }
    count(name, field, part.unmatched(), -1, tally);
  }

  /** Adds {@code step} for each keyword of the part's slots. */
  private void count(
      String name, TermField field, Matches.Part part, int step, OrdinalCounts tally) {
    if (part.size() == 0) {
      return;
    }
    var small = field.size() < SmallFacet.MOST_CODES ? joint.count(part, name, List.of()) : null;
    if (small != null) {
      tally.addCounts(small.byCode(), small.facet().codes(), step);
      return;
    }
    boolean inverted = part.isMostOfSegment() && field.isNumberedInOrder();
    add(field, inverted ? part.others() : part, inverted ? -step : step, tally);
    for (int number = 0; inverted && number < field.size(); number++) {
      tally.add(number, step * field.listings(number));
    }
  }

  private void add(TermField field, Matches.Part part, int step, OrdinalCounts tally) {
    long runs = part.set().runs;
    for (boolean crowded = part.isCrowded(); crowded && runs != 0; runs &= runs - 1) {
      IntsRef keywords = field.keywordsByWord(part.set(), Slots.lowest(runs), buffer);
      if (keywords == null) {
        break;
      }
      budget.spend(keywords.length / 16);
      tally.addAll(keywords.ints, keywords.length, step);
    }
    int atOnce = runs == 0 ? Slots.RUN : part.stepFor(field);
    for (int from = 0; runs != 0 && from < part.size(); from += atOnce) {
      IntsRef keywords =
          field.keywords(part.slots(), from, Math.min(part.size(), from + atOnce), buffer);
      budget.spend(keywords.length / 4);
      tally.addAll(keywords.ints, keywords.length, step);
    }
  }

  /** Whether most of the matches may have keywords of their own, so that tallying saves little. */
  private static boolean areFew(Matches.Part part, TermField field) {
    return field.size() >= SmallFacet.MOST_CODES
        && part.size() < Math.min(part.stepFor(field), field.size());
  }

  /** Counts in the lead the keywords whose numbers there are known, and the rest by their own. */
  private void addFew(TermField field, TermField lead, Matches.Part part) {
    IntsRef keywords = field.keywords(part.slots(), 0, part.size(), buffer);
    budget.spend(keywords.length / 4);
    int[] own = keywords.ints;
    int[] theirs = translated.room(keywords.length);
    field.notes().knownNumbersIn(lead, own, keywords.length, theirs);
    int unknown = 0;
    for (int i = 0; i < keywords.length; i++) {
      own[unknown] = own[i];
      unknown += (theirs[i] - 1) >>> 31;
    }
    inLead.addAll(theirs, keywords.length, 1);
    inOther.addAll(own, unknown, 1);
  }

  /** Returns false if the strays are too many. */
  private boolean translate(TermField field, @Nullable TermField lead, List<Stray> strays) {
    KeywordNotes notes = field.notes();
    for (int i = 0, size = inOther.drain(); i < size; i++) {
      budget.spend(1);
      int number = inOther.numbers[i];
      int theirs = lead == null ? -1 : notes.numberIn(lead, field, number);
      if (theirs >= 0) {
        inLead.add(theirs, inOther.counts[i]);
      } else if (strays.size() < MOST_STRAYS) {
        strays.add(new Stray(field, number, -1 - theirs, inOther.counts[i]));
      } else {
        return false;
      }
    }
    return true;
  }

  /** A stray's key is -1 minus its index. */
  private TermBuckets withStrays(@Nullable TermField lead, int leadSize, List<Stray> strays) {
    strays.sort(
        (a, b) -> {
          budget.spend(1);
          return a.before != b.before
              ? Integer.compare(a.before, b.before)
              : Arrays.compareUnsigned(a.value().utf8(), b.value().utf8());
        });
    int[] keys = new int[leadSize + strays.size()];
    int[] counts = new int[keys.length];
    int size = 0;
    for (int next = 0, stray = 0; next < leadSize || stray < strays.size(); ) {
      if (stray == strays.size()
          || (next < leadSize && inLead.numbers[next] < strays.get(stray).before)) {
        keys[size] = inLead.numbers[next];
        counts[size++] = inLead.counts[next++];
      } else {
        size -= stray > 0 && strays.get(stray - 1).isOf(strays.get(stray)) ? 1 : 0;
        keys[size] = -1 - stray;
        counts[size++] += strays.get(stray++).count;
      }
    }
    return new TermBuckets(
        keys,
        counts,
        size,
        new TermBuckets.LeftOut(inLead.leftOut, 0),
        key ->
            key < 0
                ? strays.get(-1 - key).value()
                : Objects.requireNonNull(lead).notes().value(lead, key),
        lead == null ? KeywordNotes.NOTHING_SENT : lead.notes().sent(lead));
  }
}
