package io.evenkeel.placement.counts;

import io.evenkeel.index.segment.Children;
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
import java.util.IdentityHashMap;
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

  /** The fields of a segment's listings or nested objects, and the objects within those. */
  private record Level(List<Field> fields, List<Nested> within) {}

  private record Nested(Children objects, Level level) {}

  private final WordCounts counts;
  private final List<LiveSegment> segments;
  private final Schema schema;
  private final int space;
  private final IdentityHashMap<Segment, Level> levels = new IdentityHashMap<>();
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
    for (LiveSegment live : segments) {
      forEachSlot(
          live,
          served,
          slot -> {
            listings++;
            count(levels.computeIfAbsent(live.segment(), this::levelOf), slot);
          });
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

  private Level levelOf(Segment segment) {
    var found = new ArrayList<Field>();
    segment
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
    List<Nested> within =
        segment.children().values().stream()
            .flatMap(List::stream)
            .map(objects -> new Nested(objects, levelOf(objects.segment())))
            .toList();
    return new Level(found, within);
  }

  /** Counts the words of a listing, or of an object within it, as those of the current listing. */
  private void count(Level level, int slot) {
    for (Field field : level.fields) {
      if (slot < field.terms.slots()) {
        count(field, field.terms.tokens(slot, tokens));
      }
    }
    for (Nested nested : level.within) {
      nested.objects.forEachOf(slot, object -> count(nested.level, object));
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
