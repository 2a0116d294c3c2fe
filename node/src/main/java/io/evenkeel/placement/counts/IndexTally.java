package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;

/**
 * Counts whole groups' words from the search index, which has every listing's terms as numbers. The
 * result is that of analysing each listing, at about a fiftieth of the cost. No word may be removed
 * from the counts while it is in use.
 */
final class IndexTally implements GroupTally {
  private static final long MET_BYTES = 3 * Integer.BYTES;

  /**
   * A field whose terms are placement words.
   *
   * @param from where its terms begin in {@link #numbers}
   */
  private record Field(int place, FieldWords words, long from) {}

  /** The fields of a segment's listings or nested objects, and the objects within those. */
  private record Level(List<Field> fields, List<Nested> within) {}

  private record Nested(Children objects, Level level) {}

  private final WordCounts counts;
  private final IdentityHashMap<Segment, Level> levels = new IdentityHashMap<>();
  private final List<Field> fields = new ArrayList<>();
  private final TokenBuffer tokens = new TokenBuffer();
  private final BytesRefBuilder term = new BytesRefBuilder();
  private final BytesRefBuilder word = new BytesRefBuilder();

  /** An int for each term of each field: its number in the counts, or 0 until it is first met. */
  private final OffHeap.Region numbers;

  /** A long for each word: the last listing that had it, above how many of this group's do. */
  private final OffHeap.Region seen;

  /** For each word of this group: its number, the place of a field that has it, and its term. */
  private final OffHeap.Region met;

  private long numbersEnd;
  private long metEnd;
  private int listings;

  IndexTally(WordCounts counts, OffHeap scratch) {
    this.counts = counts;
    numbers = scratch.region();
    seen = scratch.region();
    met = scratch.region();
  }

  /** Runs the action on each live slot that the filter picks. */
  static void forEachSlot(LiveSegment live, GroupFilter wanted, IntConsumer action) {
    IntPredicate picked = wanted.in(live.segment());
    for (int slot = 0; picked != null && slot < live.segment().size(); slot++) {
      if (live.isLive(slot) && picked.test(slot)) {
        action.accept(slot);
      }
    }
  }

  @Override
  public int add(int group, List<LiveSegment> segments, Schema schema, GroupFilter served) {
    listings = 0;
    metEnd = 0;
    Function<Segment, Level> levelOf = segment -> levelOf(segment, schema);
    for (LiveSegment live : segments) {
      forEachSlot(
          live,
          served,
          slot -> {
            listings++;
            count(levels.computeIfAbsent(live.segment(), levelOf), slot);
          });
    }
    for (long at = 0; at < metEnd; at += MET_BYTES) {
      int number = met.getInt(at);
      long seenAt = (long) Long.BYTES * number;
      if (counts.add(group, number, (int) seen.getLong(seenAt))) {
        Field field = fields.get(met.getInt(at + Integer.BYTES));
        BytesRef spelling =
            field.words.spell(termOf(field, met.getInt(at + 2 * Integer.BYTES)), word);
        counts.name(number, Arrays.copyOf(spelling.bytes, spelling.length));
      }
      seen.setLong(seenAt, 0);
    }
    return listings;
  }

  private Level levelOf(Segment segment, Schema schema) {
    var found = new ArrayList<Field>();
    for (FieldWords words : FieldWords.in(segment, schema)) {
      found.add(new Field(fields.size(), words, numbersEnd));
      fields.add(found.getLast());
      numbersEnd += (long) Integer.BYTES * words.terms().size();
      numbers.reserve(numbersEnd);
    }
    List<Nested> within =
        segment.children().values().stream()
            .flatMap(List::stream)
            .map(objects -> new Nested(objects, levelOf(objects.segment(), schema)))
            .toList();
    return new Level(found, within);
  }

  /** Counts the words of a listing, or of an object within it, as those of the current listing. */
  private void count(Level level, int slot) {
    for (Field field : level.fields) {
      TermField terms = field.words.terms();
      if (slot < terms.slots()) {
        count(field, terms.tokens(slot, tokens));
      }
    }
    for (Nested nested : level.within) {
      nested.objects.forEachOf(slot, object -> count(nested.level, object));
    }
  }

  private void count(Field field, IntsRef terms) {
    long listing = (long) listings << 32;
    for (int at = terms.offset, end = at + terms.length; at < end; at++) {
      int token = terms.ints[at];
      if (token >= 0) {
        int number = numberOf(field, token);
        long seenAt = (long) Long.BYTES * number;
        long before = seen.getLong(seenAt);
        if (before == 0) {
          meet(number, field, token);
        }
        // One more unless this listing had it already, which a branch would often mispredict.
        seen.setLong(seenAt, listing | ((int) before + ((before - listing) >>> 63)));
      }
    }
  }

  private int numberOf(Field field, int token) {
    long at = field.from + (long) Integer.BYTES * token;
    int number = numbers.getInt(at);
    if (number == WordRows.UNKNOWN) {
      number = counts.numberOf(field.words.keyOf(termOf(field, token), word));
      numbers.setInt(at, number);
      seen.reserve(Long.BYTES * (number + 1L));
    }
    return number;
  }

  private void meet(int number, Field field, int token) {
    met.reserve(metEnd + MET_BYTES);
    met.setInt(metEnd, number);
    met.setInt(metEnd + Integer.BYTES, field.place);
    met.setInt(metEnd + 2 * Integer.BYTES, token);
    metEnd += MET_BYTES;
  }

  private BytesRef termOf(Field field, int token) {
    return field.words.terms().term(token, term);
  }

  @Override
  public void close() {
    numbers.close();
    seen.close();
    met.close();
  }
}
