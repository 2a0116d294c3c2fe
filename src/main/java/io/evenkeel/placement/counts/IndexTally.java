package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Role;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.WordKeys;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;

/**
 * Counts whole groups' words from the search index, which has every listing's terms as numbers. The
 * result is that of analysing each listing, at about a fiftieth of the cost. No word may be removed
 * from the counts while it is in use.
 */
final class IndexTally {
  /**
   * A field whose terms are placement words.
   *
   * @param words each term's number in the counts, or 0 until it is first met
   */
  private record Field(int place, TermField terms, BytesRef prefix, int[] words) {}

  private final WordCounts counts;
  private final List<LiveSegment> segments;
  private final Schema schema;
  private final int space;
  private final List<List<Field>> fieldsBySegment = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private final TokenBuffer tokens = new TokenBuffer();
  private final BytesRefBuilder term = new BytesRefBuilder();
  private final BytesRefBuilder word = new BytesRefBuilder();

  /** For each word, the last listing that had it, above how many of this group's listings do. */
  private long[] seen = {};

  /** For each word, the place of a field that has it, above its number there. */
  private long[] origins = {};

  private int listings;

  IndexTally(WordCounts counts, List<LiveSegment> segments, Schema schema) {
    this.counts = counts;
    this.segments = segments;
    this.schema = schema;
    space = schema.wordSpace();
    segments.forEach(_ -> fieldsBySegment.add(new ArrayList<>()));
  }

  /** Runs the action on each live slot that has one of the wanted roles. */
  static void forEachSlot(LiveSegment live, Predicate<Role> wanted, IntConsumer action) {
    Segment segment = live.segment();
    boolean[] byRole = new boolean[segment.roles().size()];
    boolean any = false;
    for (int role = 0; role < byRole.length; role++) {
      byRole[role] = wanted.test(segment.roles().get(role));
      any |= byRole[role];
    }
    for (int slot = 0; any && slot < segment.size(); slot++) {
      if (byRole[segment.role(slot)] && live.isLive(slot)) {
        action.accept(slot);
      }
    }
  }

  /** Adds the listings that have those roles to a group's counts, and returns how many they are. */
  int add(int group, Predicate<Role> served) {
    listings = 0;
    for (int i = 0; i < segments.size(); i++) {
      int place = i;
      forEachSlot(segments.get(i), served, slot -> count(fieldsOf(place), slot));
    }
    for (int number = 0; number < seen.length; number++) {
      if (seen[number] != 0 && counts.add(group, number, (int) seen[number])) {
        Field field = fields.get((int) (origins[number] >>> 32));
        BytesRef spelling = spell(field, (int) origins[number]);
        counts.name(number, Arrays.copyOf(spelling.bytes, spelling.length));
      }
      seen[number] = 0;
    }
    if (listings > 0) {
      int every = counts.numberOf(SteeredWords.EVERY_LISTING);
      if (counts.add(group, every, listings)) {
        counts.name(every, new byte[0]);
      }
    }
    return listings;
  }

  private List<Field> fieldsOf(int segment) {
    List<Field> found = fieldsBySegment.get(segment);
    if (found.isEmpty()) {
      segments
          .get(segment)
          .segment()
          .termFields()
          .forEach(
              (name, terms) -> {
                String prefix = schema.wordPrefix(name);
                if (prefix != null) {
                  var bytes = new BytesRef(prefix);
                  found.add(new Field(fields.size(), terms, bytes, new int[terms.size()]));
                  fields.add(found.getLast());
                }
              });
    }
    return found;
  }

  private void count(List<Field> ofSegment, int slot) {
    listings++;
    for (Field field : ofSegment) {
      if (slot < field.terms.slots()) {
        count(field, field.terms.tokens(slot, tokens));
      }
    }
  }

  private void count(Field field, IntsRef terms) {
    int[] words = field.words;
    long listing = (long) listings << 32;
    for (int at = terms.offset, end = at + terms.length; at < end; at++) {
      int token = terms.ints[at];
      if (token >= 0) {
        int number = words[token] != 0 ? words[token] : meet(field, token);
        long before = seen[number];
        // One more unless this listing had it already, which a branch would often mispredict.
        seen[number] = listing | ((int) before + ((before - listing) >>> 63));
      }
    }
  }

  private int meet(Field field, int token) {
    BytesRef spelling = spell(field, token);
    int number = counts.numberOf(WordKeys.of(space, Hashes.of(spelling.bytes, 0, spelling.length)));
    seen = ArrayUtil.grow(seen, number + 1);
    origins = ArrayUtil.grow(origins, number + 1);
    origins[number] = (long) field.place << 32 | token;
    field.words[token] = number;
    return number;
  }

  private BytesRef spell(Field field, int token) {
    word.copyBytes(field.prefix);
    word.append(field.terms.term(token, term));
    return word.get();
  }
}
